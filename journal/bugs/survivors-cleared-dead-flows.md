# Flows that work cleared a link that drops other flows

**Problem.** A link that drops all of some flows was `cleared` soon after an upgrade that also restarted the agents.
[The first fix](upgrade-forgot-the-dead-flows.md) asked for the dead flows that a verdict lists. Two cases were left: a verdict that lists none, and one real upgrade in four whose cause was never traced.

**Cause.** Agents keep only flows that work. Once the dead ones are gone, each replacement that is drawn across the link has been picked for getting through.
It was still counted as a fair draw, which would suffer with the fault's share. The dead flows go in several ways:

- The old evidence lists only flows that were spared, or none.
- It lists IPv6 flows, without their labels.
- The agents that held them are gone, or are of a release that cannot pin a flow. This needs no upgrade of the nodes.
- A spared flow with one stray loss was migrated as one that had suffered.

The code of the untraced real case has since been deleted, so that case cannot be shown to be one of these. The third fits it.

| option | why, or why not |
| --- | --- |
| Never clear such a verdict | True, but a repaired link would stay listed for a day. |
| Guess the lost tuples | Ports are drawn from a seed that changes with each start. |
| **Order new flows, which agents keep whatever their fate** | Trials already order such siblings. |

**Fix** (`incident/survivors.go`, `solve/sample.go`). While no witness that suffered reports, the verdict cannot clear until so many new flows have got through that five should have died, or 48 have.
A new flow whose trace ends in the stretch becomes a witness that suffered. So the bug is fixed, in the first of the three ways.

**Figures.** On 12 fresh seeds, with 30% of flows dead and no flow listed, no verdict cleared before the repair. Each cleared 25 or 26 s after it, since the dead flows' return counts as a relapse.
Without the sample, all 12 were cleared 10 to 12 s after the upgrade, with the fault still on.

**Cost.** Up to 48 traces every few seconds, ever less often, until the sample is whole. A link that drops under a tenth of its flows can still escape a sample of 48: one that drops 5% does so 1 time in 12.

## A delay with no round trip from before

No release before this one stored a flow's usual round trip in its verdict. After an upgrade that also loses the map, a link of 5 ms each way that is 50 ms slow gives the same round trips as a healthy one of 30 ms.
Likewise, a repaired link of 5 ms gives the same as one of 1 ms with 8 ms of its delay left. No probe tells these apart, so this is done in the second way:
the verdict stays `undetermined`, as `unproven`, with its last place and its old figures. It clears if the round trips fall.

Comparing the link with those beside it was rejected. Branches of one route can differ by more than a small delay does, and the guess would end in a false all-clear or a false page.
The reason's text spoke only of too few probes, and now names this case too. One test holds all four networks to the same answer.
