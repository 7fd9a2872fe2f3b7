# Route changes whose traces came late were never listed

**Found by** a tester of this round.

**How it showed.** 32 pairs of site and prefix moved to another network and back while the cluster was down. 14 moves back were missing, so those read as still on the detour.

**Cause.** Only a trace that moved its flow's present path was shown to the history. And other flows' present paths decided whether the change was known, however long ago it was.

**Fix.** A late trace's move is listed at once. The move off its path is listed once the flow's past has been quiet for 10 s, unless a trace has dated it by then. Other flows are asked for the paths that they had at the time.

**Test.** `TestRouteChangesAreListedOnceThoughTheirTracesComeLate`.

**Cost.** None measured. The list is only added to: a change from A to C stays as it was listed, if a late trace then shows a move from A to B before it.
