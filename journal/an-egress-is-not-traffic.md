# An egress's probes are not traffic

**Problem.** With egresses, a ticket gave 47 prefixes beside "In all: 9", most rows of a delay were unhurt, and a drained uplink read "No harm is seen now" while its egress lost probes.

| cause | fix | by the emulator's truth |
| --- | --- | --- |
| The census behind `impact` counted an egress's flows. The survey behind `affected` did not. | Both ask `Map.ByEgress`. | 47 prefixes became the true 9, and 53 the true 32. |
| Replies that suffer were listed for every site of the verdict, with the prefixes of egresses too. | A site that only sends across the place gets none. | Unhurt rows fell from 84 of 143 to 12 of 58. |
| Such rows had an egress inferred, and their clear way out counted as a move. | They get neither. | Not counted. |
| After a drain, ordered traces took all of an egress's 55 packets a second. It sent 40 probes in 10 s, and then none. | Ordered probes go first in every other 100 ms. | See below. |

We drained the busiest uplink of 14 sites during 8% loss, on three tiny networks. Between the drain and the repair the verdict was named 55% of the time before these changes, and 80% after. That was with ordered probes taking turns with ordered traces (932c2a38), which was taken back: a prefix then went 8 s with no probe by an egress. The gain without it is not measured.
It read as unseen 12% of the time before, and 13% after. That is two sites now. In the one that we traced, the provider's router answers from another address once the drain moves its replies, so no flow seems to cross the link. That is not fixed.

Fewer traces do not seem to slow narrowing. On 48 seeds of two providers, 8 of 15 segments were still wide 21 s after the move, and 9 of 15 before the change. On the test's own 24 seeds it is 7 of 8, and was 3 of 8.

## What was given up

The second fix costs true rows: one site sent across the link and also got replies by it, and its 8 such rows are gone. The list says that there may be more, and the site's health is `at_risk`.
A list of the echo's sites in the evidence kept them, with 24 unhurt rows of 78. It was built and dropped, since it changes the released file of history.

`impact` and `affected` are still two counts, which now share one rule. The first is in the log with the verdict and decides whether it pages, and the second comes from a later survey.
Harm with no name still counts an egress's prefixes, since the solver tells one host's trouble from a network's by that list.
