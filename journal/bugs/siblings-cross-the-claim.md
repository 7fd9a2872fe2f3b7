# A link was named though the well siblings crossed it too

**Found by** 96 plain runs from seed 7000.

**How it showed.** `lab bench --loop --class plain --runs 1 --family chain --seed 7063` has five faults on the branches of one diamond. It named a link four hops past the diamond, which every flow crosses.

**Cause.** A rival is cleared by the sum of its other flows. Those of the other four faults outweighed the well ones, so nothing cleared it, and lost replies made it the likeliest.
The test of direction then passed on pairs that part in the diamond. Their controls were well by 13 to 26 nats, and crossed the named link.

**Fix.** The pairs' controls clear any rival that they surely cross, by themselves. They are picked without regard to their losses. That is a second test on the same flows, so it costs 2 nats.

**Test.** `TestWellSiblingsClearALinkThatOtherFaultsFlowsCross`. The run no longer names that link.

**What did not work.** A written diamond with five lossy branches and limited routers gave no false claim on 24 seeds, so the test builds the evidence by hand.
