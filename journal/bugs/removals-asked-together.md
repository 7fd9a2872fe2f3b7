# Removals that were asked together dropped the last copies

**Found by** an independent check (model-run) of the operator's tools, on real processes.

**How it showed.** Three `cluster replace` at once all exited 0, and the old raw evidence was only on the removed nodes.

**Cause.** Each checked once, at its own node, that another voter had a copy. Each counted on the other two.

**Fix.** The leader checks again as it makes each removal, and it makes them one at a time. The command that is held back goes on waiting.

**Test.** `TestRemovalsAskedTogetherLeaveACopyOfOldEntries`, and the check's script.

**Cost.** None.
