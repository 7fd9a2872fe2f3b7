# Replacing a voter with a full disk hung

**Found by** a tester (model-run) on real processes.

**How it showed.** One voter's disk filled, and the others trimmed for room past its last entry. `cluster replace` by a node with a larger disk had not ended after 180 s.

**Cause.** A removal waits while a voter is fetching old entries, and the new voter counted as fetching for as long as it had a gap. Fetches go newest first, and this one had stopped at entries that no node had.

**Fix.** Nothing waits for a fetch that a full disk rules out: if a full node's entries end before those of every voter with room begin, or if the voter that is behind is full itself.
The same replacement now takes under a second. The full node's raw entries below the hole go with it. They stay counted.

**Not done.** A voter could remember that no node had a gap's entries. But a holder that was silent during that try could then be removed with the last copy.

**Test.** `TestNothingWaitsForAFetchThatAFullDiskRulesOut`.
