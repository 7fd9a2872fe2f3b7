# Loss that eased to a little on some flows was cleared

**Found by** random days in virtual time (7026, 20061, 20281, 20325), and by written days.

| how it showed | cause | fix |
| --- | --- | --- |
| Loss that spared some flows, or had no name, was `cleared` as it eased to 5% on a part of them. | A lesser fault was weighed flow by flow, and the well flows outvoted the rest. Nothing asked that loss on a part be ruled out. | `residue` asks the sum of the probes to rule out 0.6% over the calm, for up to 25 s. After that, loss that both tests show holds the verdict open. |
| The same, where other flows suffered than before. | A vigil followed the 12 flows that had suffered. | Once they ease, it adds others between the same ends and across the place. |
| Loss that narrowed to a tenth of a link's flows was `cleared` beside any other finding, even one of delay. | The test for it was off there, since the flows might be that fault's echo. | Only loss that the other fault is large enough to cause is excused, flow by flow. |
| A repaired link stayed open beside a named fault that its replies cross. | 5% on a quarter of its flows passed for 1.5% on all. | The flows that have lost some are probed on. If the rest are spared, the same excuse holds. |

**Wrong guesses.**
- Asking `residue` after every fault. Beside a lossy way back it could only hold a repaired link open.
- Leaving out the target that lost most. With two or three flows that suffer, that is most of the evidence.
- Summing from the first easing on. A verdict then outlasted its real repair by a minute, so `easedAgain` looks for a second one, and a vigil keeps its dose meanwhile.
- Excusing a flow by the lower bound of its rate, which is 0 after one lost probe.

**Tried and failed.** A verdict goes when a late trial takes its light loss for a target that was always lossy (`TestKnownAllClear`, day 12008).
Neither 5 s of grace for that finding, nor judging the past by the dated onset, mended either: the flows' past has too few probes.

**Tests.** `TestLightOrClumpedLossIsNoRepair`, `TestLossWithNoNameThatEasesKeepsItsVerdict`, `TestLossThatNarrowsBesideALighterFaultKeepsItsVerdict`, `TestARepairClearsBesideANamedFault`.

**Left.** 5% on an eighth of the flows is at the edge of the background, and can still be cleared (day 20281 did with an earlier form of the fix). `TestKnownLossEndings` has the rest.
A first pause after a long spell cannot be mended: until the loss is back it is a repair in every probe, and a repair must clear after 4 s.

**Measured** on days 20000 to 20329 with 6 agents, together with the fixes for [clumps](clumped-loss-cleared.md) and [flaps](flaps-with-no-verdict.md). These days also found the causes, so they are no fresh sample.
False all-clears fell from 7 to 1, and stuck verdicts from 8 to 4. No rule here aims at those four, which may have gone by luck.
What is left: a policer that probes keep full (20022, 20270), delay that is probably a balancer's (20090), and names that the scorer does not tie to the fault (20239, 20253).

**Cost.** On 27 of those days, the median time from a repair to `cleared` went from 7.6 to 7.8 s for names, and from 13 to 17 s for harm with no name.
