# A late backlog from before a reroute counted on the new path

**Found by** a tester's recount of links' totals, with a backlog held for 165 s.

**Cause.** A flow's earlier paths went after 2 minutes without use, even while its agent had batches missing.

**Fix.** They stay while the agent is behind, by the rule that the shelf already had. They keep their links on the map, which replaces the rule that dropped them before their links were pruned.

**Test.** `TestABacklogFromBeforeARerouteCountsOnTheOldPath`.

**Cost.** Up to 64 paths for each rerouted flow of an agent that is behind.

A flow that was shelved [kept only its last path](shelf-lost-earlier-paths.md).
