# One slow clock erased the raw evidence on every node

Found by an independent check (model-run), on real processes.

**How it showed.** A voter started two days slow and was put right 3 s later. It deleted its earlier entries. After each disk had been swapped in turn, no node had them.

**Cause.** Files were dated and aged by the node's own clock, and the dates travelled with fetched entries.

**Fix.** They go by cluster time, and nothing is trimmed for its age until that is known. A start's file, which comes before then, is dated no earlier than the one before it.

**Test.** `TestAStartOnASlowClockAgesNoEntries`, `TestRetentionGoesByTheAgreedTime`. The check's script was rerun for the whole.

**Cost.** After such a start, one file can go early by its own span, which is about an hour at most.
