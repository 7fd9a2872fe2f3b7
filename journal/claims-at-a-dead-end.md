# What a trace that stops can prove

**Problem.** A trace into a black hole shows only the last router that it gets past, and the flow keeps the rest of its old path. Three known wrong names came from trusting that rest.

| wrong name | now | how it is done |
| --- | --- | --- |
| A healthy branch that is drained beside a dead one | `undetermined`, with the router's branches as candidates | No probe tells. |
| A dead link that is repaired and drained at once, while a few of its flows die at a sibling's firewall | `undetermined`, once three quarters of its flows have left it alive | No probe tells. |
| A router's only link onward, when the router gains a branch that is dead | `undetermined`, with the link and the router as candidates | No probe tells it from a link that drops all of some flows. |

## The drained branch

| option | outcome |
| --- | --- |
| Doubt any dead link whose router has moved flows | [Tried before](bugs/drained-beside-a-dead-branch.md), and undone: dead links lost their names after any rehash. |
| Widen the claim to every dead branch of the router | Built. A second branch that really died then got no verdict, most likely because the wider claim shared a link with the first and was filed under it. |
| Doubt the link only if it has lost flows and an earlier finding has a dead branch at its router | Chosen. The healthy branch is named on 0 seeds of 8, and a second branch that really dies is named on 8 of 8. |

## The new branch

A dead new branch takes about half of the flows, so the link is doubted only if the share that died is likelier a half than 0.3, by 3.5 nats. The dead branch gets the link named on 0 seeds of 10. A link that really drops 30% of its flows keeps its name on 7 of 10.

The first version doubted any share. It cost bundle members their names, and broke tests of recall. The check also had to move to the claim itself, since a claim is ready before its flows are seen to be dead. Padded flows are never dead ends, because their traces are small.

## Cost

Faults named in 90 s by `lab bench --loop --size tiny`, without and with the widenings:

| version | seed | `black-hole` | `some-flows` |
| --- | --- | --- | --- |
| The first | 73400001 | 41, then 42 of 60 | 14, then 12 of 60 |
| The last, stopped early | 73600001 | 11, then 11 of 20 | 3, then 3 of 19 |

In the last, one black hole's name grew from one link to more. The widenings were measured together, not each by itself.

## Found on the way

A trial that had left its alarm's place now gets the whole test for a limit on probes. That took a policer's script from 10 seeds of 12 to all 12. The first guess, that the alarm for streaks was to blame, was wrong.

## Not widened

| row | why |
| --- | --- |
| All probes take one parallel link and all replies its twin, where both routers answer from the link out | Listing unaddressed links for routers known to answer so changed nothing in that script. Doing it for every router of unknown habits was not tried. It is still open. |
| A firewall beside a rehash and a silent router | Not attempted. |
| Loss inside a router, on traffic from one link, is named as its next link | The named link touches the faulty router, which the scoring counts as right. Widening it would turn every link whose flows all come one way into a segment. It is still listed. |
| Two equal faults at one router; delay in a tunnel that hides itself | They look exactly like one fault on the link before. Covering them would widen every name by a link. They are still open. |
