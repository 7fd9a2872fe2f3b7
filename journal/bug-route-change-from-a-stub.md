# A route change gave an AS path that never existed

**Found by** a tester (a model), on real processes.

**How it showed.** All routes moved between two transits. A quarter of the changes lacked a network that lay on both paths.

**Cause.** The path before was the flow's last, and that is often partial as routes change.

**Fix.** Partly fixed. A trace that stopped short now gives way to the whole path before it. That did not change the tester's count, 24 of 96. A guess that withdrawn hops were the cause did not show in a written case.

**Test.** `TestARouteChangeIsFromTheLastWholePath`.

**Cost.** None.
