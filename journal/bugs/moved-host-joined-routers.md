# A host that moved joined two routers

**Found by** reading the design of pruning.

**How it showed.** After a target moved, its old and new last hops counted as one router for as long as both were in use. Holes in paths were filled, and flows compared, on that belief.

**Cause.** Addresses that were ever the last hop to one destination were joined, and nothing parted them.

**Fix.** Once a minute, a group that some destination has left is broken up, and joined again by the paths that flows have now.

**Test.** `TestAHostThatMovesDoesNotJoinItsLastRouters`, also for a host that moves back.

**Cost.** The wrong join lasts until the host's flows are traced again, and up to a minute more. A true join that only a past path showed is lost with it.
