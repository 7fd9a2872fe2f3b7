# Lost replies pulled a claim before the fault

**Found by** a review of the solver, made by a model that wrote none of it. It put 8 of 53 false claims here and under routers whose addresses are not joined.

**How it showed.** `lab sweep --noiseless --family chain --seed 9018 --only link:l19:r11` breaks the last link of a tunnel. Its first links were named.

**Cause.** A tunnel's routers send their replies on to its end, so all of them suffer wherever the fault lies. The last link ends at a router with several addresses, and the routers before it on other branches
look like one. So only an unlikely rival stood for it, or one that those branches cleared. A hop that a flow had not measured also lost the mark that its replies go on.

**Fix.** If the lost replies of a claim's labelled routers go on past its end, the claim takes in the next link, unless flows on that very step come back. Narrowing obeys the same rule.
The mark is lent between flows, as hop counts were.

**Tests.** The script "the last link of a tunnel whose routers answer by way of its end", which gave false blame on 3 seeds of 3 before, and a replay in `TestMendedClaims`.

**Cost.** Such a fault is `undetermined` if the tunnel has more than four routers. On 226 faults in other chains, names went from 112 to 111.

**What did not work.** Likelier priors for links between unjoined routers only delayed the false claims. Letting any cleared rival stop the widening did nothing, since the wrongly joined branches cleared one.

**Left.** A lossy router whose addresses are not joined is still no rival. `TestKnownClaims` shows that.

## Two scripts that no solver can pass

In "delay in a tunnel whose routers answer by way of its end", the tunnel's routers quote no label, and their hop counts and usual round trips are those of plain routers. Their replies just become 40 ms late as the last link does.
Every probe, at every TTL, then fares as it would with 40 ms on the link into the tunnel. A tunnel that really sends its replies on is named whole, as "delay on the last link of a tunnel that quotes its labels" shows.

In "two faults at one router", the router's own replies lose 3% on the link back, and all that it forwards loses 3% on the next link. Every probe fares as it would with 3% on the link into the router.

To pass either, a solver would have to widen every claim on links in series, whatever the replies show. Both stay as expected failures.
