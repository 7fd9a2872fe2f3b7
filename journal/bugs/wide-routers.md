# The resolver of aliases was quadratic, and `analyze` ran it every second

**Found by** a model's stress test. A router with 30,000 next hops stopped the watermark for minutes.

**Cause.** Each next hop asked for the routers before it to be compared, and each comparison walked all next hops.
Apart from that, one new trace had the whole map resolved again, for each second of a recording.

**Fix.** Comparisons of over 256 next hops are remembered, and share a credit that grows with the map. Past it, nothing more is joined to such a router.
With no agents, a map of over 1,500 steps is resolved again once it has changed by a tenth, or after a second for each 100 steps.

**Tests.** `TestARouterWithManyNextHopsTakesTimeInProportion`, `TestALargeMapFromFilesIsResolvedAgainOnceItHasChanged`.

**Cost.** A very wide router may stay in pieces. On a large recording a new alias is known later.
Sparse traces still cost `analyze` 8 times what dense ones do; most of that is the fixed work of each cut.

**Wrong guess.** Remembering alone mended the script, and left one wide router beside many narrow ones 45 times too slow at 3,000 hops.
