# The targets of blind agents went unwatched

**Found by** a tester (model-run). Two of a site's three agents lost their route, and a third of its targets got no probe from it.

**Cause.** An agent that cannot send still reports, so the planner counted it as a watcher.

**Fix** (`siteWithoutBlind` in `planner/assign.go`). The site's other agents are dealt targets as if it were gone. It keeps its own.

**Considered, not built.** Letting it expire. It would then get no forbidden list, and have nothing to try its route on.

**Test.** `TestASitesOtherAgentsWatchTheTargetsOfBlindOnes`.

**Cost.** The others map those targets, and give them back afterwards.
