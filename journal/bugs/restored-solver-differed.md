# A restored solver gave other orders than its twin

**Found by** `TestEveryQuickFault` in a run of CI, on seed 16579914: 11 copies differed where 10 had been spoilt, and a verdict of a later generation went while its fault lasted.
The run's files were gone, and two more runs of that seed passed, so **it is not proved that this was its cause**.

**How it showed.** The test that replicas agree, changed to restore every 97 batches on tiny networks and to drop one batch in 40, differed on 1 seed in about 25, and on that seed every time.

**Cause.** [Telling agents with one address apart](agents-with-one-address.md) gave a flow's agent its name only while the flow was live. A trial keeps each flow's places,
but a restored one works them out anew. So after a flow was retired, the two copies counted it for different agents.

**Fix.** The name is always part of the place. That seed now agrees to its end. `TestAFlowKeepsItsAgentWhenItIsRetired` shows the rule.

**A wrong guess, and a lead.** `screen` tells an empty `Open` from a nil one, which a snapshot may not. Changing that did not mend this seed, so it was left.

**Cost.** Recorded agents that share an address are now told apart too.
