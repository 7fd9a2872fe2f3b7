# A dead member was cleared when lighter loss with no name ended

**Found by** a tester, after [the fix for names](dead-member-cleared-with-other-loss.md).

**How it showed.** A way back lost 10% for 25 s, and all of one flow in 16 for longer. The verdict was cleared when the 10% ended, on 6 seeds of 6, and never came back.

**Cause.** A trial sets aside the flows that lose far more than the rest. They became witnesses only under a finding with a place.

**Fix.** Harm with no place takes them on too, if they once worked and their targets answer other flows. Flows between agents are left out, since firewalls cut those.

**Test.** `TestADeadMemberKeepsItsVerdictBesideLossWithNoName`.

**Cost.** A flow that dies of something else meanwhile holds such a verdict open.

**Left.** If the trial has not yet told a dead flow from the others when their loss ends, it has none to put forward.
