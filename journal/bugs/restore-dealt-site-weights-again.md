# With weights by site, a restored solver differed from its twin

**Found by** the outside check of the promises, in its first partition. Unlike the earlier checks, it had a `site` column in the targets and also a site with several agents.
A restored copy differed from the log. The replay that decides is restored too, so it agreed, and the sound copy was overruled. That raises `HopscopeInferenceFault` and fails that node's audit. No client saw a wrong answer.

**Cause.** I replayed the node's log, and restored a second solver at every fourth cut. In the first 30 s, 17 of them differed, all in the planner's deals.
A restore counts each agent onto its targets. That count also marked every other agent of the site on that target for a new deal, as a true change must.

**Fix** (way 1). Counting has no other effect, and only a change of targets marks the others.

**Test.** `TestARestoreChangesNothingWhereAgentsDivideASitesTraffic`. The tests of twins had missed it, since their lists have no `site` column.
