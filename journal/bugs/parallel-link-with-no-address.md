# A parallel link that no trace takes on the way out

**Found by** the known claims of [an earlier fix](parallel-link-named.md), and 96 plain runs from seed 7000.

**How it showed.** `lab sweep --noiseless --family mesh --seed 9167 --only link:l133:r50`, and `lab bench --loop --class plain --runs 1 --family clos --seed 7072`, named the healthy twin of the faulty link.
The script "one hash picks a hidden parallel link and the link after it" named the link after it, on 4 seeds of 8.

**Cause.** Claims looked for parallel links only among the addresses that traces show on the way out. A router that answers from one address shows none.
One that answers from the link out shows none for a link that its replies never leave by. In 7072 one hash chose among four links out and two links back, so that router even passed for answering from the link in.

**Fix.** Traces the other way count as well.

- If a fault spares some flows, the claim lists each link of its near router that traces show only inbound, from an address that may be the far router's. If that makes more than four routers, it waits.
- If a claim's first router hides the link in, and traces leave it by two addresses that lead to one next hop, the claim takes in the link before. 7 nats of that router's replies take it out again.

**Tests.** The scripts "a parallel link that traces show only the other way" (false on 4 seeds of 4 before) and "one hash picks…" (now right on 12 of 12), and 9167 in `TestMendedClaims`.

**Cost.** Such names are segments. In 7072 it lists three links, one of them to another router.

**Wrong guesses.** Leaving every fault that spares flows undetermined would be sound, but gives up all faults on one member of a bundle.
Asking that the inbound addresses be joined to the router before found nothing: they seldom are.
A written network with one hash for all routers did not show the case of 7072.

**Left.** A parallel link that no trace shows in either direction.
