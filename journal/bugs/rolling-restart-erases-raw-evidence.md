# A rolling restart erased the raw evidence

Found by models' independent checks of the core and of the operator's tools.

**How it showed.** Each node that was away for two checkpoints lost all its older entries, despite `--retain 24h`, and `audit` exited 0. A wiped node never fetched them
again, so rot elsewhere could not be mended; the project's own records had that.

**Cause.** Installing a checkpoint deleted every segment, and nothing fetched what a node had skipped.

**Fix.** The committed part of the old segments is renamed to `.past` files, which are trimmed, scrubbed and mended like the rest. Gaps are fetched from other nodes,
newest first, and each piece must lead to the entry after it. An old file that does not is set aside and salvaged.

**Test.** `TestRollingRestartsLeaveEveryEntryOnEveryNode` and `store/past_test.go`. The simulator now checks the whole raw log. On real processes, after three rolling
restarts under load with each node away for 20 s and a checkpoint every 5 s, `audit` replayed from entry 1 on all three.

**Cost.** A new, wiped or returning node copies up to `--retain` of log, at 16 MiB a second. Earlier versions ignore `.past` files, and cannot give pieces.

**Wrong turns and limits.** Having Raft send every retained entry was rejected: a node would replay up to a day before it served. Entries that have rotted on every node,
or on a lone one, cannot be mended.

A model's attack on this fix replaced each voter in turn, faster than the new ones fetched. `remove` and `replace` now wait while a running node has the last copy
(`TestTheLastCopyOfOldEntriesIsNotRemoved`). Wiping each voter in turn that fast still loses raw evidence: wait until `disk.filling` in `/v1/replica` is false.
