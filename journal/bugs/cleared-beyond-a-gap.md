# After a rollback and an outage, a dead link was still cleared

**Found by** an independent check (model-run) of [the first fix](old-paths-after-a-rollback.md), on real processes.

**How it showed.** A dead link was costed out in the part of the log that a restore or `recover` gave up. If the cluster had been down for 20 s or more, its verdict was `cleared`.

**Cause.** The agent was asked for its paths only once its backlog had stopped coming. That backlog held the good probes, which counted on the old paths.

**Fix.** While batches of an agent are missing, and it has not restated its paths since, its results reach trials marked as unsure. So do those of its earlier starts.
A panel proves no repair while half of its probed flows are unsure. An agent whose results a trial has had so for 3 s is asked for its paths, backlog or not.

**Considered.** Holding such results back would delay names, and take room that grows with the rate. Asking every agent after every outage adds load when there is most.

**Test.** `TestResultsFromBeyondAGapClearNothingOnTheOldPaths` and the two beside it, and `TestResultsAreUnsureUntilTheGapIsFilledOrPathsAreRestated`.

**Cost.** A repair beyond a gap clears once the paths have come. If a program never restates them, it clears after 90 s, on the paths that the map has.

**Left.** Until the paths come, links' totals and names go by the old ones.
