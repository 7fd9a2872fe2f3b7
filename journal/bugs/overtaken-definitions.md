# Results that overtook their flows' definitions were left out of links' totals

**Found by** a tester's recount: a link showed 32,768 of 53,440 probes.

**Cause.** That many results may wait in a shard, and the rest were dropped. The room needed grew with the rate.

**Fix.** The rest are added up by flow, 16 s to a sum. A sum counts only in the totals, since it would put its losses in the wrong second.

**Test.** `TestResultsThatOvertakeTheirDefinitionAllCount`.

**Cost.** At most 262,144 sums a shard, and nothing until the first limit is reached. A sum that spans a reroute goes to one path.

**Still open.** Past that limit, results are still left out (`TestResultsCountThoughTooManyFlowsAwaitTheirDefinitions`). Those that [waited for over a minute](definition-in-a-long-backlog.md) were too.
