# A node blamed others for its own stall, and tests failed by chance

**Found by** a run of the race tests on a starved machine. Stopping the test process for 1 to 4 s, every few seconds, repeats it.

| how it showed | cause | fix |
| --- | --- | --- |
| `drain` said that no other voter was up. `remove` and `add` said that there was no quorum. | Their timeouts ran while the process stood still. | They count only the time in which it runs (`wait.Running`), as the core's do. |
| `recover` advised `--force-alone`, which can lose data. | The order lapses in a stall of 1.5 s, as it must. The command took that for a missing majority. | It says that the order lapsed. The tests repeat it on that error alone. |
| Reads were `stale`, with "nothing newer than 1h". | The tests' first batch gave a clock and no `Hopscope-Not-Before`. A node that has just stalled cannot date that, and rightly takes it for old. | The tests send the header, as agents do. |
| After two voters restarted, one with a fast clock, cluster time went 55 s ahead. | A stall used up the leader's wait for the voter that had kept time. | Stalls are left out of the waits for other clocks. |
| A failed fsync was not named as one. | Only the log's own fsyncs said so. | The others do too. |
| A leader "obeyed a revoked author". | A stall had made the test's node without revocations the leader. | That node shuns the lead. |

The tests' own waits now count running time too, with the same limits. Two other failures were wedges:
[a damaged survivor](damaged-survivor-in-its-old-cluster.md) and [a later membership](later-membership-after-the-roll-call.md).

**Test.** `TestARunningTimeoutLeavesOutAStall` stops a child process, and `TestAStallUsesUpNoPatienceInATie` covers the clocks. The rest was checked by starved runs.

**Not fixed.** With three copies of the ledger's tests on three cores, 32 at a time and stopped as above, a cluster can really lose its leader. A test that gives a command once then fails on a rightful refusal.

**Cost.** On a starved node, these commands take longer to give up. Reads over HTTP keep their deadline on the wall clock.

**Wrong guesses.** Tests of retention failed in one round, and looked like a race between a checkpoint and a removal. The machine's disk was full: they need about 1.2 GB free.
Giving a lapsed order again without the operator was rejected, since the outage may be another by then.
