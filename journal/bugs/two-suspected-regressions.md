# Two suspected regressions were old bugs

Both were open then, and the first [has since been fixed](timely-stand-ins-cleared-a-delay.md). Each looked new because an older build had passed on a few runs.

## A named delay clears while the link before it is drained

**Found by** generated day 6200039. On 5606a592 the day has no false all-clear, but fails with a stuck verdict. The two runs have parted by 178 s, 31 s before the clear.

**Cause.** The drain moves every witness, and the flows that replace them have only estimated baselines. `group.timed` then reads just those that have fallen to their estimate, if they outnumber the ones that are still late.
It counts as late only those marked `Suffered`, and few new witnesses are. At 205 s, 22 of the 27 that reported were late on every probe, but only 6 were marked. The few timely ones won, and the verdict cleared 4 s later.
That rule is the same in 5606a592. Taking out `endShift`, the nearest change since, leaves the day as it is.

**A mend that is not in.** Counting a witness as late also if `w.LateMs > g.AddedMs/2` keeps the verdict open until 37 s after the repair, and the day passes.
An estimate can be too low, so this may hold repaired delays open. Of 32 tests of delays and days, it changes a reading in only `TestADelayEndsWithItsRepairWhateverWayItsFlowsTake`, which still passes.
It was left out because it moves that run, and has had neither the other long tests nor a sweep of fresh days.

**Test:** `TestMendedAllClear`.

## Senders that take no plans get no name for 30% loss

**Found by** a tester, whose six senders post fixed batches to one server. The link was named on 70457d24 in 2 runs of 2, and in none of 5 on later builds. That pointed at 103f1121, which is not the cause:

| named within 60 s | 70457d24 | 103f1121 | 5606a592 | 7ffd4380 |
| --- | --- | --- | --- | --- |
| the same senders and server again | 0 of 3 | | 2 of 3 | |
| those senders in virtual time | 1 of 20 | 1 of 20 | | 13 of 20 |

The first two builds end alike on each of the 20 seeds. The names on the last come 41 to 59 s after the onset.

**Cause.** Heavy loss is named once it has failed to follow a change of load, and these senders never change theirs. The verdict stays `may_be_limit` or `unlike_a_limit`. What lets some runs through was not traced, and no fix was tried.

**Test:** `TestKnownSendersThatTakeNoPlansGetNoNameForHeavyLoss`, an expected failure. Its network has no name after a minute on 20 seeds of 20.
