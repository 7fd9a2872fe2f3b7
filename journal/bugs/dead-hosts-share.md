# Each of many dead hosts claimed the others' traffic

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** Fourteen hosts with 0.25% each claimed up to 2.2% each. The sum passed 5%, and paged as an outage.

**Cause.** Two things add up. A verdict keeps its largest share, also after it has narrowed from many hosts to one. And a trial's new flows start with the share of the flow that they are copied from.

**Fix.** Fixed. A verdict on one host shows no more than its prefix's weight in the list of targets. Two tries in the solver failed: the present harm's share was still 2.7 times too high, and so was a sum of each agent's least share.

**Test.** `TestEachOfManyDeadHostsHasItsOwnShareOfTraffic`, which gave 8.9 times the true share.

**Cost.** A prefix that is only in an agent's own file has no such bound.
