# The healthy one of two parallel links was named

**Found by** a review of the solver, an independent check (model-run). It was the commonest false claim in plain runs.

**How it showed.** `lab bench --loop --class plain --runs 1 --family internet --seed 5010`, and `--seed 5075`.

**Cause.** A router that answers from the link out gives the address of one parallel link to probes that came by either. A claim listed the router's other addresses, but only if they had been joined,
and not if the router seemed to answer from the link in, as it does when one hash picks both ways.

**Fix.** While a fault may spare some flows, a claim looks at every address that follows its near router and is joined to its far one, or leads to the same next hops.
It lists those whose flows suffer, drops those whose flows come back, and calls for the flows of the rest. After 10 s it lists what is still in doubt, if that fits in four routers.
An earlier attempt listed all siblings, and made claims vague. Asking their flows first does not.

**Tests.** The script "parallel links into a router that answers from the link out, by addresses that are not joined" (false blame on 3 seeds of 4 before), and two replays in `TestMendedClaims`.

**A gap in that fix.** Seed 5075 failed again once another change altered its probes. For two seconds the fault passed for even by a hair, at a router that passed for answering from the link in,
so the twin was not looked at, though its flows had 4 to 7 nats of harm. Such a twin is now listed unless the fault is surely even.

**What did not work.** If one hash picks a hidden parallel link and the link after it, the flows that part there seem to clear the first, and the second is named.
Waiting for the replies of the router between still left 3 seeds of 8 false, and would slow every claim that starts at such a router. We took it back. The script "one hash picks…" is an expected failure.

**Left.** If no other address of the far router is known, nothing tells this from a fault on some flows of one link, and that link is named. Both links join the same two routers. `TestKnownClaims` shows it.

## What all these mends cost

These figures are for this mend with those of [wrong joins](branches-joined-as-one-router.md), [links that no trace shows](link-that-no-trace-shows.md) and [ways back](siblings-suffer-too.md).

| run | faults | named | vague | false | contradicted |
| --- | --- | --- | --- | --- | --- |
| 128 plain runs from seed 5000, before | 499 | 72.3% | 24 | 8 | 9 |
| the same with most of the mends; its seeds guided them | 499 | 72.1% | 25 | 3 | 1 |
| the first 41 to end of 128 from seed 6000, with all but the last two | 156 | 73.1% | 5 | 0 | 0 |
| single faults with no noise, cut off 30 s after the onset, before | 3,624 | 1,195 | 52 | 9 | |
| the same with all mends; its seeds guided them too | 3,624 | 1,134 | 42 | 5 | |

In the plain runs the median time to a name rose from 8.8 to 10.2 s, and names by one link fell from 61% to 58%. Faults with no verdict in 30 s rose from 65 to 81, and we have not found out why.
Two of the three false claims led to further mends. The third names a destination in the first seconds of a calm network (`mesh`, 5126), and was not traced.
