# Advice from an egress's flows to other prefixes

## The problem

[Pins](tracing-for-advice.md) left most clear alternatives unknown. We saved 20 warm networks, and 8 with real verdicts, and tagged each alternative with every rule that held it back. These are shares of the clear traffic on twelve:

| held back only by | share | crossing ones that it stopped |
| --- | --- | --- |
| Nothing | 40% | |
| Under eight flows | 12% | 891 |
| A wide fan beside the fault | 11% | 0, and 22 on another network |
| Traces that do not go through | 10% | 244 |
| A way of equal hops across the fault | 6% | 21 |

So no rule could simply go.

## Options

| option | result |
| --- | --- |
| Trust few flows if every way across the fault is longer | Hundreds wrong at any margin. |
| Trust equal hops if the flows never branch | 3 points more, with 3 wrong. |
| Pool the egress's flows over the rows of the page | It separated fairly well, but a row's advice would depend on its page. |
| **Pool its flows to all routers behind the fault; if none crosses, one flow will do** | 93 wrong with 32 to 63 flows, 5 with 64 to 95, and none from 96. |

On eight fresh networks, that rule alone took the mean share of clear alternatives called so from 41% to 56%, with none wrong. One fabric went from 15% to 96%, and the other only from 2% to 6%.

Traces that did not go through were a bug, and not balancers as we had thought. A pin to a host that the egress did not watch was traced from the first hop, and ended at any three hops with no answer. It now starts at the distance that a reply gives.
On real verdicts, such traces had held back 14% of the clear traffic, alone or with a fan, and then under 2%. The verdicts differed between those runs.

## A false last router

On `scatter` with seed 1, 3 of 20,917 crossing alternatives were called clear. We suspected the pooling, wrongly. One sprayed trace had skipped a host's last router with no hole, so flows to hosts behind the router before vouched for it.
Each option left none wrong. Costs are in points of clear alternatives called so, on the four layouts with that seed.

| option | greatest cost |
| --- | --- |
| **A sprayed trace may end in a hole** | 0.1 |
| Some neighbour's flow must itself show the last router | 0.1, but the false last router stays |
| Only such flows count | 2.6 |

## Rows

| change | result |
| --- | --- |
| List a site with no flow to a last router, if four in five others are hurt there | It seemed to gain up to 4.5 points, and cost 5 of precision on a fresh network. Both came from taking flows that end in a hole for none. Without that it gained 0.3 at most, so it was taken out. f8272945 has it. A large fleet, whose sites each probe few routers, may yet need it. |
| **Leave out a segment's link whose other flows plainly lose less** | Precision rose from 57% to 87% on one run, and from 90% to 100% on another. Most of 14 did not change. |
| That, for parallel links too | One network lost half of its hurt traffic, so parallel links stay. |
| **A hole that other traces fill is not the silent router** | From 4% to 9%, and to 20%, on two runs of one network. |
| Leave out answering routers before a router with one address | Nothing. It was not committed. |

Rows for a named link are as before, and meet the goal on six of the eight fresh networks. What is missed crosses a hole at a busy router, an address that is not joined, or one of 32 branches that no flow of its site took.
