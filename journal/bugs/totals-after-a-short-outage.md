# Link totals went to the wrong link after a short outage with a reroute

**Found by** a tester, on real processes with a synthetic sender. A flow moved during an outage of 8 s, and fresh batches went before the backlog. The old link, which had lost nothing, read up to 500 sent and 150 lost, for 200 and 0.

**Causes.**

- A newer trace came first, and paid the fresh results to the old path. The backlog's trace then added a stint, but moved nothing.
- A trace that came about 15 s late fell in a stretch of 8 s, which was left to the old path whole.
- The same mistake, found while fixing it: a move empties the stretches, so a second move in the backlog found nothing to take.

**Fix** (`tally/shares.go`). What a flow owes is laid out by time as *shares*, and every trace divides those in one way. A stint keeps up to 40 shares of what it was paid, while its agent lacks batches, and a late trace takes its part.
Each agent has a bit for each second that it has results for, so an outage shows on which side of a trace a stretch lies. An old trace that agrees with the path of its time no longer makes a stint.

**Tests.** `TestLinksCountAnOutageWithARerouteOnTheRightPaths` goes through 3,456 outages. `TestFreshResultsFollowTheBacklogsTraceAfterARestore`. The tester's script gives all 9 of its cases right.

**Cost.** 128 bytes for each agent in a shard, and a bit set for each result. Up to 640 bytes for each stint of a flow that moved, which go with its past. Only totals change: the solver sees the same counts.

**Left.** A stretch with results from both sides of a trace that is 16 s late is divided by its seconds, and its losses by the rate that follows. That is exact only for steady counts: `TestKnownAStretchAroundALateTraceIsDividedByEstimate`.
To be exact, every flow would need single seconds for two minutes. `TestKnownProbesLongBeforeTheirTraceStayOnTheOldPath` still shows for a flow that goes on; its old case, a flow that stops, is now `TestAFlowsLastProbesFollowATraceThatComesLongAfter`.
