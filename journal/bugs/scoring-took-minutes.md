# Scoring a Kestrel run took minutes, and ignored an interrupt

**Found by** a tester (model-run), in 3 runs of 3.

**Cause.** Each version of a verdict with sites and prefixes cost 100,000 walks, and as many again for each fault that it might cross. The commands caught the interrupt, and scoring never looked.

**Fix.** The scorer keeps the links that each pair of a site and a target crosses, and walks only the pairs that meet the fault. `lab score`, `run` and `watch` end at an interrupt.

**Measured** on a made-up history of 85 lines on a Kestrel network, with 48 events: 20 s of CPU. The tester's runs were not kept, and no real one was scored again.

**Tests.** `TestAVerdictThatListsTheSamePairsAgainCostsNoMoreWalks`, `TestAnInterruptEndsScoring`.

**Cost.** Memory for each pair that a verdict lists, in runs with 40 events or more.
