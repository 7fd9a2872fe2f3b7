# Forbidding an address, or freeing a router's links, stopped the watermark

**Found by** the project, and kept as known issues.

**The do-not-probe list.** Each change hashed, sorted and grouped all targets again, which took 5.5 s for 4,000,000. None of that depends on the list, so it is kept, and a change only filters it.
The pool is the same. `BenchmarkForbiddingBesideMillionsOfTargets` takes 0.5 s, and `TestForbiddingRanksNoTargetAgain` guards it. It costs 32 bytes a target.

**Freeing links.** Each link was cut out of its addresses' sorted lists alone. Each list is now filtered once. Before, 600,000 links took 62 s to free and 2.5 s to add, on busy cores.
The whole of `TestFreeingARoutersLinksDoesNotGrowWithTheirSquare` now takes under 4 s. The search for ways into an address had the same shape, and looks at each address once.
