# Flows that had survived cleared a fault that kills some flows

**Found by** an outside tester, on b632c0dd. The case with no place was found while checking the fix.

**How it showed.** A link dropped a quarter of its flows. Targets were replaced, or agents got new addresses, and the verdict was `cleared` for good.

**Cause.** Agents keep only flows that work, so every replacement for a lost witness is a survivor. The sample of new flows that was built for upgrades already covered a named link.
It did not cover harm with no place: a dead branch of a way back was cleared 26 s after agents were renumbered. A flow that dies on its way back also has a whole trace, so a sample ignored it.
Nor did it cover a link that drops over 80% of its flows, or dead flows beside a lesser loss on all.

**Fix.** Any group whose dead flows are gone needs a sample. A new flow that reaches no target counts as dead if the witness's stretch goes on to the target.
A sample is twice as large, since trials fit no share under 12%: 42 flows would have missed 1 dead flow in 16 about once in 15 times.
A padded flow replaces a witness only if it is at least as large.

**Tests.** `TestSurvivorsDoNotClearDeadFlowsThatHaveNoPlace`, `TestADeadMemberKeepsItsVerdictWhenTargetsAreReplaced`, `TestASmallerFlowStandsInForNoWitness`.

**Cost.** Such a repair is shown some seconds later. If the targets of harm with no place are all unlisted, its verdict stays out of sight, as before.
