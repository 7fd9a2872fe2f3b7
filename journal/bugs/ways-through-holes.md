# A claim across a hole left out the faulty link

**Found by** a review of the solver, made by a model that wrote none of it. It put 5 of 53 false claims here.

**How it showed.** `lab bench --loop --class plain --runs 1 --family clos --seed 5012` named a step over a "silent" router. The router was short of replies, and the fault was on its next link.

**Cause.** Other traces showed the two links that the hole hid. Both were dropped because the flows across the first were well, though most of those never took the second.

**Fix.** `waysThrough` gathers the ways that any trace shows, and one rule lists them: each link stays unless its own flows clear it.

**Test.** `TestAHoleIsListedWithEachLinkThatItsOwnFlowsDoNotClear`.

**Cost.** Such claims list more links, and wait if that makes them too wide.

**What did not work.** Nine written networks with limited routers, on three seeds each, never showed the bug. A claim prefers a flow without holes, and a small network soon has one. So the test builds the evidence by hand.

## A router that faded from the map

`lab bench --loop --class plain --runs 1 --family scatter --seed 5124` named a hole with the faulty link in it, and a minute later the hole alone. The limited router had dropped out of the traces, and the shorter list passed for a narrower claim.
A link in a hole now stays listed until its own flows clear it. The test is `TestALinkInAHoleStaysListedUntilItsOwnFlowsClearIt`.
