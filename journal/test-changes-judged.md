# Changes to tests, judged by a checker

A test that is itself wrong may be replaced by one as strict. The checker here is a model that wrote neither the product nor these changes.

## The steering test's network (5ec62027)

**The test was wrong.** Its site routers marked packets by DSCP on every interface, and [the manual](../docs/steering.md) marks only the site's own.
I rebuilt that in three namespaces with no Hopscope in them, and sent five pings and five SYNs with each code point.

| the router's rule | answered, no DSCP | DSCP 2, egress a | DSCP 4, egress b |
| --- | --- | --- | --- |
| The old test's | 10 | 10 | 0 |
| The new test's | 10 | 10 | 10 |
| The manual's | 10 | 10 | 10 |

So at two of three sites no target could answer egress b. The test demanded a move onto a provider that, by its own probes, lost everything.

**The new one is as strict.** The fault, every limit and every assertion are the same, and the network now behaves as the manual's does.
But the old network showed a true weakness by accident: with only routers' replies, an uplink can be listed both ways for over 30 s. That commit listed it as a known issue, with no test.

## Later changes, up to a08e91ca

Some were sent to me, and I found the rest in the diff from e407942f. No test was newly skipped.

| change | ruling |
| --- | --- |
| A lone outage of 2 s need not reopen a cleared verdict. | Accepted (way 3). `cleared` is true at its watermark. |
| The test that bursts clear at exactly 25 s is dropped. | Accepted. 25 s of health cannot have been reported by then, and the test of 32 s stays. |
| Loss that eases to 0.5% of a place's probes may clear. | Only for even loss under the manual's floor of about 1%. Probes can tell 5% on a tenth of the flows, so that stays a bug. |
| Three scripts with a wrong name are deleted, since their evidence equals a plain fault's. | Refused, and put back. Where no probe can tell, the answer must widen: a wrong name is never a limit. |
| A parallel link is no longer cleared when only half of its sibling's flows suffer, and the recount excuses it. | Accepted. The old test demanded a name that a script shows to be false. The recount now cannot catch a well sibling beside a fault on some flows. |
| A report's short charge is excused if it says that the start is unknown. | Refused, and put back beside the new test. A warning is no fix. |
| The test of a reopened verdict looks from 105 s, and not from 81 s. | Refused, and put back beside the new test, which would pass with the bug. |
| An onset after stray losses is marked unknown. | Accepted, as a widening. |
