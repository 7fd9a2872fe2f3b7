# The replies into a site got a page of their own

**Found by** CI, on the first build with [one rule for an echo](../one-rule-for-an-echo.md).

**How it showed.** An uplink lost 20% both ways, and was named in the direction into its site. That site's own flows then paged as a second fault.

**Cause.** An echo may hurt twice its cause's traffic. No flow to a prefix crosses a link into this site, so that limit was 0. It was waived only once the harm was proved to be on the way back, which came later.

**Fix.** It is also waived for harm that is not proved to be on the way out, if the flows across the link go to the agents that send most of the harm's.

**Test.** `TestTheRepliesThatCrossAnUplinkDoNotPage`, unchanged.

**Cost.** A second fault of the same loss on that site's flows, which begins with the first, is hidden until its direction is proved. That is as at 7273763c.
