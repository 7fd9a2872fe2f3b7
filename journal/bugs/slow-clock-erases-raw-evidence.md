# One slow clock erased the raw evidence on every node

Found by an independent check (model-run), on real processes.

**How it showed.** A voter started two days slow and was put right 3 s later. It deleted its earlier entries. After each disk had been swapped in turn, no node had them.

**Cause.** Files were dated and aged by the node's own clock, and the dates travelled with fetched entries.

**Fix.** They go by cluster time, and nothing is trimmed for its age until that is known. A start's file, which comes before then, is dated no earlier than the one before it.

**Test.** `TestAStartOnASlowClockAgesNoEntries`, `TestRetentionGoesByTheAgreedTime`. The check's script was rerun for the whole.

**Cost.** After such a start, one file can go early by its own span, which is about an hour at most.

## That fix made two more bugs

Found by an independent check (model-run), on real processes.

| how it showed | cause | fix | tests |
| --- | --- | --- | --- |
| Cluster time followed a clock that was two days slow, until a right one joined. Every node then trimmed entries that were a minute old. | The leap counted as age. | A node saves cluster time less its own in `LEAPS`. When that rises, it reads earlier dates as that much later, and sends them so. A piece also says when it was sent, since its sender may leap a moment later. | `TestALeapOfClusterTimeAgesNothing`, `TestEntriesFromBeforeALeapGoOnTime`, `TestAPieceFromANodeYetToLeapIsNotOld` |
| A node that was two days fast trimmed nothing. | A start's file has the node's own date. | A file dated in the future is closed, and the next sound date stands in for its own. | `TestAStartOnAFastClockDelaysNoTrim` |

**Cost.** A clock that is set back while its node is down looks like a leap, so that node keeps entries for up to `--retain` longer.
One that is set forward meanwhile, along with cluster time, looks like an outage, and does age them.
