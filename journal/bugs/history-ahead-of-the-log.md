# Series counted probes twice once the log had gone back

- **Found by** a tester (a model), on real processes: 52,000 probes of 32,000 after `--force-alone` and a salvage, and 40,000 of 20,000 from a live backup.
- **Cause.** A file that was ahead of the log moved its stamp back and kept its sums. Shards, agents and salvage then gave them again.
- **Fix.** The file keeps 2 hours of additions, and subtracts those that the log no longer has. They also show a new addition whose stamp lies among the old ones. Further back, the changed periods become [inherited](returning-voter-erased-history.md).
- **Not done:** to drop the changed periods, which loses earlier probes in them; or to inherit always, which leaves the hour of the restore short.
- **Test:** `TestAFileThatIsAheadOfItsLogCountsNothingTwice`.
- **Cost.** By the log's rate, 0.75 MB/s more writes and 5.4 GB on each node at Kestrel load. That was not measured.
