# Loss inside a router got its next link named

**Found by** an independent check. It was listed as a known issue, with no test.

**How it showed.** A router drops part of what it forwards from one link, and still answers the probes that come by it. The emulator has no such fault.
We changed a copy of the model of flows, so that a lossy link spares the probes that expire at its far end. On three small networks, 8 of 9 runs then named a healthy link after the router.

**Cause.** The router's replies cleared the link in, and other flows cleared the router and its links out. What was left was a link out as it would be if the router's addresses were wrongly joined. No probe tells that from the truth.

**Fix.** The link in stays open if the likeliest rival needs a wrong map, and flows that come to the router from elsewhere and go on the same way are well.
The claim is then a segment through the router. Of 18 runs, 1 had a false claim.

**Test.** `TestLossInsideARouterKeepsItsLinkInOpen`.

**What did not work.** Any well flows through the router were too wide a sign. Two branches that are joined as one router then never narrowed to a link.

**Left.** A link out is still named if all of its flows come by the bad link in. A fault on it would look the same to them.
