# Tracing what advice needs

## The problem

[The first rules](what-to-move.md) missed 95% of the hurt traffic, or 95% precision, on 10 networks of 12, and called only 1 to 44% of the clear alternatives so.
We saved the engine of each warm network, so that a rule could be tried on eight in half a minute, and printed the heaviest misses with their true and traced paths.
That showed causes which tuning by totals had hidden:

| cause | cost, on seeds 31 and 32 |
| --- | --- |
| A prefix that never answers has no flow, so nothing shows its last router | up to 15 points of recall |
| Hops past a per-packet balancer are blank | up to 23 points |
| The near router's addresses are not joined, and the far one then passes for one that answers from its link out | up to 13 points |
| A hole is filled from the site's flows by another egress | wrong `egress`, and sound egresses astray |

The same run found 278 crossing alternatives called clear on one Clos fabric, so the earlier zero had been luck too.

## Pins on egresses

Each shard pins up to 12 flows from each egress to each last router, for hurt traffic first and then by weight, and one ping to each of a site's 24 heaviest silent prefixes.

| option | |
| --- | --- |
| Siblings, as trials order | An egress can add them only for targets that it already watches. Not built. |
| Every agent keeps a flow to a silent prefix | It would serve fleets with no egress too, but changes every fleet's packets. Not built; it is the next step. |
| Pins only once a verdict opens | A busy host has room for about one new trace a second from a shard, so advice would come late. |
| **Standing pins, put in a new order by each verdict** | It needs nothing new in agents or plans. |

What went wrong with them:

- At first four new pins of each egress waited on the same heavy host, and the rest starved: after 100 s no silent prefix had been traced on some networks. A pin now waits for room at its host without holding a place.
- On Linux the controller then missed its 30 s in two runs of three. One egress there gets no answers to TCP, probably since the test's rule also catches the resets. Its own search had fallen back to UDP, but the pins copied the agent's TCP, and read as 20 to 100% loss. An egress now pins only what it gets answers to.
- Two runs of four still missed, for want of an `rtt_ms`: that took three replies, and the rationed flows got one in ten seconds. One reply now does. This may be the old chance failure too.

## Rows

Recall and precision by traffic in percent, without pins, for the ways to fill a hole.

| a hole counts as a way across the fault | mesh 31 | clos 31 | clos 32 | scatter 32 |
| --- | --- | --- | --- | --- |
| Never | 80, 100 | 85, 100 | 59, 100 | 95, 97 |
| Whenever the hops add up | 94, 93 | 95, 89 | 82, 95 | 95, 89 |
| Unless its hop was asked in vain | 94, 93 | 95, 89 | 82, 95 | 95, 89 |
| **Only where packets are sprayed** | 94, 97 | 95, 89 | 82, 95 | 95, 97 |

Joining addresses that only may be one router gained under 5 points of recall and cost up to 10 of precision. Pairing all nodes of a path, and not just the nearest four and its ends, gained nothing.
One real verdict listed two ways through a silent router, where the fault lay before it. Taking all its ways raised that recall from 55% to 99%.

## Alternatives

We counted crossing and clear alternatives by their features. The number of flows alone does not separate them: even with 16, some cross. What does is whether the map has a way across the fault with as many hops as the flows' own.

| change | clear ones called so | crossing ones called clear |
| --- | --- | --- |
| Pins, 10 flows, and no such tie; 12 networks | 32 to 64% | 425 |
| A flow with a hole that could hold the fault proves nothing | 31 to 56% | 1 |
| 8 flows, and no neighbour behind a silent last router | 34 to 69% | 0 |
| Ask the whole fleet's flows to refute each tie | 1 point more, so it was taken out again | 0 |
| Ties of up to 4 hops only; 8 networks | 43 to 89% | 26 |
| **Ties of up to 6 hops** | 39 to 87% | 0 |

The commit "Ask the fleet's flows whether a way of equal hops is taken" has the design that lost. Most ties lie where few flows pass.

Twelve fresh networks then had 101 wrong, on two. In both, a router at the fault had addresses that were not joined. So **a sprayed flow now proves nothing, and nor do flows that fan out widely beside the fault**.
That took both to 0, and their clear ones from 59% to 17%, and from 35% to 19%. A wrong "clear" moves traffic onto the fault, so we paid that.

## What is left

More than half of real verdicts are segments. Their rows must hold the traffic on every link that they name, so often under half of it is hurt. Only a narrower name helps.
A named link into a router with one address also did badly: 15% precision in one case, and 31 to 66% recall in another.

The last check, on eight networks that no rule was tuned on, was worse than those we had worked with. No crossing alternative was called clear, of 97,793, and no egress was astray. But only four met the goal for rows, and two listed just 58% and 74% of the hurt traffic. We did not find why.
The last two rules also cost more there: on Clos fabrics almost nothing is advised, and for real verdicts the median network called 7% of its clear alternatives so. [The manual](../docs/steering.md#figures) has the table.
