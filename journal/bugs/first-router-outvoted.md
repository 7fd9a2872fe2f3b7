# A segment was cut past its fault when a second fault began

**Found by** the closed-loop runs on fresh seeds.

**How it showed.** In `lab bench --loop --class plain --runs 1 --family chain --seed 11028` the two branches of a diamond broke 5 s apart. The right segment was cut down to the links where they meet.

**Cause.** The replies of the new first router lost 26 of 1,023, which should have stopped that. But only its replies to the claim's own flows were taken to lie past a fault. That gave under 3.5 nats, and the other branch's clean router outvoted it.

**Fix.** `bracket` also asks whether each first router loses replies on all its flows, wherever they go on to.

**Test.** `TestAFirstRouterThatLosesRepliesOnAllItsFlowsIsNotOutvoted`. With this fix alone, the run makes no false claim. Its verdict turns `undetermined` 8 s later than the cut.

**Tried.** A script with two such faults made no false claim on 10 seeds, even without the fix.

**Cost.** See [what these fixes cost together](false-claims-on-fresh-seeds.md).
