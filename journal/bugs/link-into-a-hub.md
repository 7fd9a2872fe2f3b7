# The link into a router was named for a fault on its link out

**Found by** `lab bench --loop --class plain --runs 1 --family mesh --seed 7006`.

**How it showed.** A right segment was cut down to its first link. The router between the two answers from one address.

**Cause.** Flows into that router suffered from all sides: some crossed the faulty link out, the replies of others did, and the rest met other faults.
So the likeliest rival was "one link in, from routers that the map has not joined". It outdid the faulty link by flows from other routers, but the claim listed the link from just one.
Nothing on that link's own flows spoke against the next.

**Fix.** Such a claim runs on to the next link, unless its last router's replies to its own flows suffer, or flows across the next link come back. That takes 3.5 nats. New and narrowed claims both pass this test.

**Test.** The script "flows from all sides suffer at a router with one address", and a replay in `TestMendedClaims`.
With and without a limit on the router's replies, on 40 seeds each, 15 runs had a false or vague claim before and 2 after.

**Cost.** None that showed: `lab sweep --networks 5 --sample 30 --where links,routers --seed 62000` names 43 of 141 faults before and after, 19 as one link. A whole table of closed-loop runs was not made.

**What did not work.** At first the claim's own flows that turn off at the router and still suffer counted too. A second fault hurts those, and 10 of the 80 runs stayed wrong.

**Left.** Both runs that are still wrong have two faults on the branches of one router. On seed 32 the claim runs on along a healthy link out. On seed 35 it names the router. Neither has the limit. The script "two faults on the branches of a router with one address" shows the first as an expected failure.
