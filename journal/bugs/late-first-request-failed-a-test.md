# A first request that came 2 s late failed a test of sites

**Found by** CI, on a machine with a load of about 380: `TestOneAgentSpeaksForOneSite/its_first_site` had six sites behind, and not five.

**Cause.** Most likely the test's. Its sender gave no `Hopscope-Not-Before`, and the cluster cannot date such a sender's first request if that takes over 2 s. The run had 3.6 s for its last eight requests.
The first guess was the new rule that a site is fresh only by placed results. But 24 runs of each program on one crowded core showed no failure, and 7273763c fails with the same status once that sender's clock is 2.2 s slow.

**Fix.** That sender gives its lower bound, as an agent does. What the test expects is unchanged.
