# Alternatives through a silent router were called clear

**Found by** `TestAdviceOnRealVerdictsAgreesWithTheTruth` at 20d336f2: 63 of 318 alternatives that cross the fault were called clear.

**Cause.** One of four links into a silent router was lossy. The verdict's segment ran from the router before it to a host, since that witness's trace lacked its last router too.
A host is on no path of the map, so the segment matched no link. No flow was seen to cross it or come near it, and any eight flows proved a way round.

**The same mistake elsewhere.** If only some flows across hidden hops suffer, the rows take in all the silent router's ways out. The advice still looked only at the one that the verdict lists.
On made-up verdicts of that kind, 25 with a silent router and 25 with a hole on each of four networks, 2,103 of 47,713 alternatives that cross were called clear.

**Fix.** Nothing is clear unless the far end of each of the verdict's links is on some shard's map. For a verdict with `into_silence`, every way out of that silence counts as a way across the fault.
A flow that comes out of a hole at one of those ends, or ends in a hole, may cross it too, since the router before may show it another address.
The link into the hidden router counts too where other traces show that router. Without that, one made-up verdict in another draw had 23 wrongly clear; only `TestAnEgressIsNotClearOfItsOwnUplinkIntoAHole` shows this mended.

**Tests.** `TestNoAlternativeIsClearOfASegmentThatEndsAtAHost` and `TestNoAlternativeIsClearThatMayPassTheSilentRouterBehindAFault` fail without it. The run at 20d336f2 now calls none of the 318 clear, and the made-up verdicts none of 52,588.

**Cost.** In that run, 17% of the wider claims' clear alternatives are called so, where 40% were. On the made-up verdicts with `into_silence`, 0 to 12% of the clear alternatives are called so, where 10 to 55% were. Other verdicts on mapped links keep their advice.

**Tried.** To leave out a site's own uplinks, or holes that other traces fill, let wrong advice through again. Without the rule on other addresses, 4 to 18% were called clear and no more wrongly on these networks, but the written cases need it.
