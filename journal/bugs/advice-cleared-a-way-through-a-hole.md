# Advice called a way clear whose traces had a hole just where the fault was

**Found by** `TestAdviceAgreesWithTheTruth/clos`, on 7273763c's dice. It had been accepted as unlucky.

**How it showed.** 19 of 24,249 alternatives that cross the fault were called clear. All were one egress's, to one last router, on one branch of 32.

**Cause.** The faulty link leaves a router that sprays packets, so no flow was placed across it, and the map had no way from the egress to it. A hole could hide a fault only between two hops whose distances to it were both known. The egress's flows had holes over three hops, and came out at an address of the far router that was not joined to the named one.

**Fix.** While under 32 flows cross a fault, a hole hides it if any later hop lies just as far behind the fault as it would then. Demanding flows with no hole at all was not tried: most paths have one.

**Tests.** `TestAHoleMayHideAFaultThatNoFlowIsTracedAcross`. On the same dice the case now has 0 of 24,249.

**Cost.** There, 23.1% of clear alternatives are called so, for 23.5%.
