# What was left of a loss passed for another fault's echo

**Found by** an independent tester, and by written days in virtual time.

**How it showed.** A link's loss narrowed to a tenth of its flows, while another link was dead or lost as much. The first was `cleared`, and came back 10 to 15 s later.

**Cause.** A flow was excused if it lost about as much as replies across the other fault would. Nothing checked that its replies did cross there.

**Fix.** The router past the place is asked, on the excused flows and on a well flow of the same agent. If it misses only the first, they are lost on their way out, and have no excuse.
A router that limits its replies, or whose own replies cross the other fault, misses both. Until it has had its say the verdict waits, for up to 25 s, and longer only while it leans that way.
The few flows that still lose can pass for bursts, whose wait uses up those 25 s. So the asking starts as soon as most flows are spared.

**Tests.** `TestALinkThatDropsSomeFlowsKeepsItsVerdictBesideADeadOne`, `TestLossThatNarrowsBesideAsHeavyAFaultKeepsItsVerdict`.

**Measured** on four written days with 12 agents: runs that were `cleared` while the loss lasted, of 14 seeds. These seeds also guided the fix.

| the other link | before | after |
| --- | --- | --- |
| is dead | 6 | 0 |
| loses half, from the fleet's start | 12 | 0 |
| loses half, from 5 s before | 11 | 0 |
| loses 30% both ways | 2 | 1 |

On 14 fresh seeds, the first day was never `cleared`. The third was once, as a verdict with no name. On four more it had no second verdict by 70 s, before the loss narrows.

**Wrong guesses.**
- Asking beside a fault of 5%. One lost probe in eight then held a true repair, which cleared about 10 s later or lost its name. It now takes 12.5%.
- Sharing the router's probes among all doubted flows. None got enough, so six are asked at a time.
- Only taking the excuse away. Two flows that were shown to lose half were still drowned in a vigil's sum.
- Going on probing heavy echoes first, as light ones are. They then filled the panel's sum, and no true repair cleared.
- Setting aside the sign of bursts where the rest are echoes. It changed no run, and was taken out.

**Left.** The excuse stands if that router is silent, or if the agent has no well flow there. So loss that narrows to all of one agent's flows still passes for a sick agent.
Flows that are lost past that router, in a longer segment, are not told from echoes.

**Cost.** Up to 40 more probes a second, only beside another fault of 12.5% or more. Where no replies cross that, a repair clears as before, in 6 to 9 s.
Where a quarter do, most repairs did not clear within 50 s before, and still do not: 16 of 40 runs cleared before and 13 now, about 26 s after the repair where it was about 10.
