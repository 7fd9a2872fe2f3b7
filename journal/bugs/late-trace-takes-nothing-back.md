# A trace that was imported late took no probes back

**Found by** the project, and kept as a known issue.

**How it showed.** A file of traces came over 15 minutes after the file of probes. The probes stayed on the path that was known before.

**Cause.** A flow that left the map was filed away without what its links had been given.

**Fix.** The file keeps those sums with their times and links. A late trace takes back the ones in its time. A link that is freed meanwhile is struck out, since its id is used again.

**Test.** `TestALateTraceTakesBackTheProbesOfAFlowThatLeftTheMap`: 80 of 200 seeds failed before, and none after.

**Cost.** By arithmetic, up to 7 KB for each of a shard's first 4,096 filed flows, and about 300 bytes for each later one that did not move. A sum that spans the move is unplaced.

**Left.** Memory is bounded, so a shard files 65,536 flows for a day. `TestKnownATraceCannotTakeBackProbesThatAreForgotten` now waits 25 hours.
