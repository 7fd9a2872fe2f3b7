# What an incident hurts, and which ways go round it

## The problem

The list of what an incident hurts had never been compared with the truth, and alternatives were to be built on it. The goals were 95% of the hurt traffic, 95% precision, and no crossing alternative called clear.

`test/steering` warms a network of 48 agents for 100 s, and makes up a verdict for each of 60 mapped links whose ends both answer. So it measures the look-ups, and not the solver.
A site's traffic to a prefix is hurt, and an alternative crosses, if any of 250 flows crosses the link. That is strict: one ECMP member in 32 counts.

## The rows

Seed 1, as recall and precision by traffic, in percent.

| rule | internet | mesh | scatter | clos |
| --- | --- | --- | --- | --- |
| As it was: all prefixes behind the last router that answers | 98, 97 | 93, 95 | 84, 79 | 81, 44 |
| Only if that router is right before the target | 93, 100 | 92, 100 | 80, 95 | 73, 100 |
| That, with only sure aliases | 93, 100 | 92, 100 | 80, 100 | 72, 100 |
| **A silent last router is known by the set of routers before it**, and egresses' flows give branches too | 98, 99 | 93, 98 | 83, 94 | 76, 98 |
| That, and branches joined from two flows where the hop counts add up | 98, 94 | 93, 85 | 83, 88 | 80, 98 |

A wrong guess was that missed aliases of a link's near end cost recall. Taking every link into the far address gained under one point.

## The alternatives

Seed 1, before the planner dealt egresses their own targets. Each cell has the crossing alternatives called clear, and the share of clear ones called so.

| doubt also | internet | scatter | clos |
| --- | --- | --- | --- |
| Nothing: a trace crosses, or passes a router from which another did | 0, 66% | 90, 39% | 1,742, 63% |
| Any router before the fault, with any after it | 0, 40% | 69, 35% | 526, 80% |
| **Only if the hop counts add up** | 0, 60% | 85, 41% | 549, 78% |
| That, and any silent hop where a fork could be | 0, 12% | 16, 12% | 35, 15% |
| **That, and instead the sibling branches of the fault's ECMP group** | 0, 48% | 55, 32% | 132, 10% |

The rows differ a little between these runs too, since the rules above were changing.

The zeros were luck. Once egresses watched more targets, three tiered networks had 30, 61 and 235. Most were traces that are blank past a per-packet balancer, and **asking for no three unknown hops in a row** took 235 to 9.
The rest passed the fault's far router. **Doubting that router** took all three to 0, and cost 7 to 24 points of the clear ones.

Unknown was first `crosses_fault: true`, since a careless controller takes null for false. It is now null, so that true means that a trace crosses.

## Fresh seeds

Those rules on seeds 21 to 23:

| layout | hurt traffic listed | listed traffic hurt | right `egress` | clear alternatives called so | crossing ones called clear |
| --- | --- | --- | --- | --- | --- |
| `internet` | 96 to 98% | 97 to 100% | 100 to 100% | 35 to 94% | 6 of 19,307 |
| `mesh` | 94 to 98% | 96 to 100% | 99 to 100% | 39 to 78% | 0 of 9,037 |
| `scatter` | 67 to 96% | 95 to 100% | 92 to 100% | 48 to 56% | 36 of 44,290 |
| `clos` | 83 to 96% | 93 to 97% | 59 to 98% | 5 to 10% | 262 of 66,545 |

## Clear only on proof

That left a wrong answer, so two more rules were tried, on the 16 networks of seeds 1 and 21 to 23.

| rule | crossing ones called clear | clear ones called so, on tiered networks |
| --- | --- | --- |
| Doubt any silent hop where a fork could be | 244 | 18 to 75% |
| Ask for six flows that have shown each router twice | 9 | 8 to 63% |
| **Both** | 0 | 2 to 58% |

Neither applies to a fault on a site's own uplink, where policy picks the way and no hash does. On seeds 31 to 33, which no rule was tuned on:

| layout | hurt traffic listed | listed traffic hurt | right `egress` | clear alternatives called so | crossing ones called clear |
| --- | --- | --- | --- | --- | --- |
| `internet` | 84 to 99% | 99 to 100% | 100% | 5 to 22% | 0 of 17,426 |
| `mesh` | 81 to 87% | 93 to 98% | 82 to 100% | 7 to 44% | 0 of 10,889 |
| `scatter` | 84 to 93% | 89 to 100% | 91 to 100% | 6 to 36% | 0 of 54,391 |
| `clos` | 63 to 99% | 67 to 100% | 77 to 93% | 1 to 4% | 0 of 63,637 |

None is wrongly called clear, but for a fault in transit most advice is now "unknown". The rows miss their goal in 10 of these 12 networks.
They are worse than on seeds 21 to 23 though their rules are the same. Seed 1 fell too, by 1 to 21 points, after other changes to the product, which also change the links that are drawn. The cause was not found.
Inference has stopped paying: each rule buys safety with useful advice.
The next step is an experiment: when a verdict opens, have each egress trace its heaviest hurt prefixes on fresh ports until a further branch is ruled out. [That was built](tracing-for-advice.md), and replaced most of these rules.

## Time

Alternatives are looked up for each page and not stored, since they change by the second. A row's egress is stored, as part of its site's name, so it outlasts the move and needed no new format.
`BenchmarkAffected` has a made-up map of 240 sites with three egresses and 3.4 million flows. On a busy machine, in two turns, a page of 500 rows took 0.63 s, the incident's summary 0.65 s, and the leader's survey 12 s.

## Rows that lacked their egress

One run of the Linux test left seven IPv6 rows with no egress, and so with the faulty way among their alternatives. We did not reproduce it.
The cause that fits is a race: rows first come from the verdict's evidence, which has no egress, and the controller moved them before a look-up had seen their flows on the link.
A read now infers it, where just one named way crosses the fault and the traffic takes a named way.
