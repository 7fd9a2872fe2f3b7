# Jitter put losses in the wrong direction

**Found by** a study of wrong names (model-run). Beside a 30% fault, 331 of 22,063 probes between agents were booked as lost in the healthy direction, which the solver takes as proof.

**Cause.** The reflector numbers probes as they arrive. If one overtakes another, the gaps in those numbers fall on the wrong probes.
A fixed 10 ms between a session's probes [mended small jitter](../evidence-as-traced.md) only. With 30 to 100 ms, 4% to 33% of losses still had the wrong direction.

**Fix** (`spacing` in `agent/oneway.go`). Probes leave further apart than the session's round trips have lately swung both up and down. A delay that only sets in, or only ends, changes nothing.

**Tried.** A spacing of 1.5 times the swing left up to 3 wrong losses in 1,000. It is now three times the swing, less 10 ms.
Leaving out the direction of doubtful losses was not built: the one-way counts would keep their answers, and look clean.

**Test.** `TestJitterPutsNoLossInTheWrongDirection`.

**Cost.** A flow between agents with 100 ms of jitter takes about 5 probes a second, whatever is ordered.

**Left.** The first few probes after jitter begins still leave at the old spacing, and the spacing stops at 500 ms.
