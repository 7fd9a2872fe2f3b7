# A path that was restated before its trace took earlier probes

**Found by** the project, as what [an earlier fix](restated-path-under-a-new-clock.md) left.

**Cause.** Steps of the clock under 2 s were ignored. With no earlier start known, the restated time was believed as it stood.

**Fix.** Any step counts. A first path whose clock is unknown stands for probes only from just before its own start. The solver still sees its stated age.

**Test.** `TestAPathRestatedBeforeItsTraceMovesNoProbes`: 149 of 200 seeds failed before, and none after.

**Cost.** None was seen.

**Not chosen.** Dating every restatement by its own start. A move whose batch is lost would then be listed at the restart.

**Left.** A start that never reached the cluster has no known clock at all. Its spool and its restated paths go by the next start's. Nothing that is sent can show a step between them.
