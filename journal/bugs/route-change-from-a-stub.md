# A route change gave an AS path that never existed

**Found by** a tester (a model), on real processes.

**How it showed.** All routes moved between two transits. A quarter of the changes lacked a network that lay on both paths.

**Cause.** The path before was the flow's last. As routes start to change, agents withdraw the hops that they had only inferred, and that leaves no earlier path in the flow's past.

**A first attempt** let a trace that stopped short give way to the whole path before it. That is right, but left the tester's count at 24 of 96.

**Fix.** The rollup keeps for a minute the AS path of a flow that has lost a network from sight. A change whose first trace missed a network is [replaced](late-route-changes.md) when one in the next minute shows it. The tester's count is now 0 of 96.

**Tests.** `TestARouteChangeIsFromTheLastWholePath`, `TestARouteChangeKeepsANetworkWhoseHopWasWithdrawn`, `TestARouteChangeGainsANetworkThatItsFirstTraceMissed`.

**Cost.** Two AS paths are worked out for each trace that changes a flow's links.
