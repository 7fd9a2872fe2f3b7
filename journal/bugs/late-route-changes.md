# Route changes whose traces came late were never listed

**Found by** a tester.

**How it showed.** 32 pairs of site and prefix moved to another network and back while the cluster was down. 14 moves back were missing, so those read as still on the detour.

**Cause.** Only a trace that moved its flow's present path was shown to the history. And other flows' present paths decided whether the change was known, however long ago it was.

**Fix.** A late trace's move is listed at once. The move off its path is listed once the flow's past has been quiet for 10 s, unless a trace has dated it by then. Other flows are asked for the paths that they had at the time.

**Test.** `TestRouteChangesAreListedOnceThoughTheirTracesComeLate`.

**Cost.** None measured.

## Corrections

The list was only added to, so shuffled files left changes misdated or missing. A row now counts its listings and withdrawals, which still only adds. The rollup remembers each flow's last 32 changes for as long as the tally keeps its past, and replaces those that the past contradicts.

That alone left 6 of 120 shuffled runs short of a change. When a trace dated a move earlier, the later stint still counted as told, so a detour between the two never had its end listed. That stint is now marked untold. All 120 runs of `TestRouteChangesAreCorrectedByTracesThatComeLater` are right, where 38 were wrong.
