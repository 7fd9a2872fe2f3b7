# A shard was copied from an abandoned history

**Found by** a model's test of the operator's tools. After `recover --accept-loss` with a worker still running, the watermark stood for good, or copies differed.

**Cause.** A node took any twin's snapshot at or past the index that it asked for. The worker's was from entries that the recovered log would never hold.

**Fix.** A snapshot comes with a checksum of the state after its entry. The node waits until it has applied that entry, and compares.

**Test.** `TestASnapshotIsTakenOnlyFromThisNodesHistory`.

**Cost.** A hash for each entry, and a few MB. A node that is over 5 s behind cannot load from a twin. [Plans and look-ups](plan-from-another-history.md) are checked without the wait.
