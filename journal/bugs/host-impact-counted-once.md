# A destination's impact was counted only once

**Found by** [the fix for places inside the network](impact-frozen-at-naming.md), which left it.

**How it showed.** A dead host was named with 0.03% of traffic. A new list gave its prefix 25%, and the verdict still said 0.03%. Hosts that fail together page by the sum of these shares.

**Cause.** A census could pick flows only by their steps. So a host's impact came from its trial's panel, as that stood at the first finding.

**Fix.** An order can ask for a census of the flows to one address, and a host's verdict gets one every 10 s. As for a link, the result only adds to the verdict that goes out, so filing and probing are as before.
Flows with no plan yet are left out beside planned ones: each counts as an average flow, which would make a light host look heavy.

**Test.** `TestImpactFollowsANewWeightOfANamedHost`. With no change of weights, a dead and a lossy host kept their 2.5% for 6 minutes, also through a restart of all agents.

**Cost.** One census of a few flows for each such host every 10 s, and no probes. The solver's orders have one more field.

**Left.** Impact does not fall below the count at naming. An `undetermined` verdict on all hosts behind a router, or on a whole site, is not counted again in this way.
