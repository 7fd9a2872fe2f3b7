# Gateways with one private address were one router to the solver

**Found by** the fix for [agents with one address](agents-with-one-address.md), and then shown in virtual time with six sites behind 192.168.1.1.

**How it showed.** Where the provider's router also answers from one address, 20% loss on one site's uplink got no name, and was said to hurt all traffic. So was a delay, and loss at the gateway.
With an address for each link, a two-way fault got a second verdict with 77% of the traffic.

**Cause.** The map keeps a private gateway for each site, but the seam gave the solver only its address.

**Fix.** The resolver notes which private first hops several sites use. On the seam those carry their site, as a zone, in flows, rates and orders. The hub takes it off each verdict.
Five written faults then gave the same names at the same times as with an address for each gateway, but for two uplinks that then look alike.

**Not chosen.** Marking every private gateway needs no word from the hub. But an address that only one site has can be in the alias list, or be seen from outside, and would lose that.

**Test.** `TestGatewaysWithOneAddressAreDifferentRouters`.

**Cost and what is left.** A verdict that is open at a gateway when a second site first uses its address, or at an upgrade, should lose its flows and be found anew; that was not run.
Look-ups by that address give all its sites, and its sites share one reply limit.

## A lossy uplink was named as its gateway

Those runs showed an older fault, for any private gateway: in 3 of 12 runs the link's name became its near router's.

**Cause.** A router is named if several links out of it suffer. The loss left holes at the next hop, and each step over such a hole counted as another link.

**Fix.** A step does not count if other traces show routers in its holes. It was then 0 of 12, and 24 lossy routers were still named.

**Test.** `TestAStepOverAHoleIsNoSecondLinkOutOfARouter`.
