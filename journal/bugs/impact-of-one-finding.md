# A wide fault had the impact of one of its parts

**Found by** an independent check of the verdicts, made by a model.

**How it showed.** A router that all traffic crosses read 17%, and two links with a quarter each read 25%.

**Cause.** A verdict took the largest share among its findings or worries, since adding them might count a flow twice.

**Fix.** Once a verdict's findings have stood for 2.5 s, one census covers all their places, so each flow counts once. Worries that share no flows are added.

**Limit.** Only the places that were found count. In small fleets a router on every path read 75 to 83% once named.

**Test.** `TestImpactCoversAllOfAVerdictsFlows`.

## A router with no name

A router has no gauge, so its verdict counted only the flows that its trial had drawn: 52% for one on every path. It now goes by the traffic on the router's links out.
Adding up the gauges at the sites read too low, and the controls' harm added nothing. **Test.** `TestImpactOfAnUnplacedRouterOnEveryPath`.
