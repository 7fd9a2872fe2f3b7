# A span over a limited router is scored as nonexistent

Found by `hopscope lab bench --loop --class plain --runs 1 --family internet --seed 8050`.

**How it showed.** A verdict named the one step `100.64.1.209>100.64.1.239+2`, and the scorer found no such way.
Another build named `100.64.1.213>100.64.1.239+2`. At 8d07593 the run names neither, but a vague segment that holds the fault.
No known change aimed at this, so take it for luck.

**What the step is.** The network has that way. Both near addresses are r128's, and the far one is r116's, which answers from its link out.
Three links lead from r128 by r115 and the silent r134 to r116, and the middle one is the faulty l242. No stitched trace, tunnel or per-packet balancer is needed.
But r115 is not silent: it answers each asker once a second. The scorer lets a hidden hop stand only for a silent router.
That is right, since the claim leaves out a router that answers. So this is the open cause "a hole hides a limited router" of `TestKnownClaims`.

**A likely cause.** The map did show r115: an earlier verdict's candidates hold `100.64.1.187>100.64.1.239+1`.
That is its address on the link from r118. Flows from r128 meet it as 100.64.1.219.
`waysAcross` joined two steps only at the very same middle address, so it could not fill the hole from those traces.
And `addLink` holds a claim back for a hole that other traces fill only if it is the last one, before an address that stands for one link.

**Fix.** `waysAcross` joins two steps at any addresses that are likely one router's.

**Tests.** `TestAHoleIsFilledByARouterThatShowsAnotherAddressOnEachWayIn`. The seed no longer showed the claim, so it is not known to be the same cause.

**Left.** A hole is still taken for a silent router if no trace shows the router after the near end, or its addresses are not joined.
