# `steer` kept a black hole that only traffic met

**Found by** an outside tester (a model), on Linux routers with BIRD.

**How it showed.** The old way lost 10%. The new egress's probes passed and moved traffic did not, for a mistyped `--via` or a provider that filters sources. Traffic lost 100%, in silence, for as long as the first fault lasted.

**Cause.** The check on traffic stood down just when traffic was plainly worse than the egress's probes, and while traces still showed the old egress. In a black hole they always do.

**Fix.** Traffic's own probes since the move are compared with the old way, and nothing else. The egress's probes cannot show such a fault's end, so the prefix stays off it for 5 minutes, and a next hop that has so failed most of its prefixes is closed to all. See [the decision](../a-move-is-judged-by-its-traffic.md).

**Tests.** `TestAMoveThatOnlyTrafficSuffersIsWithdrawnAndNotSoonRepeated`, `TestTrafficThatDiesByOneEgressTriesTheNext`, `TestNoPrefixIsLongWorseOffOnRandomDays`.

**Cost.** A host that drops answers in a burst can end a sound move for 5 minutes. A mistyped next hop is tried again every 5 minutes, for about 7 s.
