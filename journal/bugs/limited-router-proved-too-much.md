# A limited router's lost replies cut a segment down

**Found by** the closed-loop runs on fresh seeds.

**How it showed.** `lab bench --loop --class plain --runs 1 --family internet --seed 11075` named the link before the faulty one. The router between gives 100 replies a second, and had lost 49 of 797.

**Cause.** Lost replies may prove only as much as other causes are rare, here 2.6 nats. That bound held only for a router with several addresses. Losses that fall unevenly on sites fit better with a fault beneath them, and gave 4.8.

**Fix.** `mostProved` bounds every router.

**Test.** `TestALimitedRoutersLostRepliesProveNoMoreForComingFromManySites`. With this fix alone, the run keeps its segment.

**Cost.** See [what these fixes cost together](false-claims-on-fresh-seeds.md).
