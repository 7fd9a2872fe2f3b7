# A branch had no name where its siblings passed for one router

**Found by** playing each habit of `TestHabitsOnLinux` on fresh seeds in virtual time, since CI draws one for each. `linux-defaults` took over its 30 s on 27 of 480 seeds, and 14 had no name in 60 s.
The earlier sweep of 60 seeds had missed that.

**Causes.**

- On 23 seeds the name waited on `all-members`. The resolver had joined the faulty branch's router with a sibling. The next address then had spared flows "from the same router", as if one of several parallel links were at fault. Hop replies would have cut that link off the claim, but rations give too few.
- On 2, a link within the claim stayed a possible second fault, only by flows whose holes were never asked.

**Fix.** Both apply only under rations. A later link of a claim takes no test of its members if all the flows at its near address plainly suffer (`addMembers`). An outdone link within the claim explains no pair through an unasked hole (`liesIn`).

**Result.** 2 of 600 fresh seeds take over 30 s, the slowest 38 s, and none has a false claim.

**Test.** Four more seeds of `linux-defaults` in `TestHabitsInVirtualTime`, which all fail without the fix.

**Cost.** If one hash picks both the way into a router and one of its parallel links out, the wrong one of those could be listed. Two such networks with rations gave the same verdicts before and after, on 12 seeds each, and none was false.

**Left.** The wrong join itself. And the slowest seeds, which have a panel of under 30 flows or few pairs, so that the evidence is really short.

The other habits, on 140 to 160 seeds each, were all named within their limits. The slowest was `ping-only`, at 44 s of 60.
