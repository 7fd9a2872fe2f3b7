# A drained branch was named after traffic moved twice during a cut

**Found by** a tester (model-run), on real processes, in 2 runs of 8.

**How it showed.** Agents are cut off from the cluster from 32 to 75 s. Traffic moves from one branch to another at 35 s, and back at 50 s. The first branch dies at 62 s. It was named, and then so was the other, which is healthy and drained. That name outlasted the repair.

**Cause.** Many flows had not been traced between the second move and the fault. Their traces then stopped short, so they kept their paths through the drained branch. All flows on it were dead, which passed for proof.

**Fix** (`solve/strayed.go`). It is no proof if the router later moved other flows to a branch where they die too. The verdict is then that of a [dead end](flows-on-a-dead-branch.md). The doubt lapses if the flows were still answered 90 s after that move, or after the other fault began.

**Test.** `TestADrainedBranchIsNotNamedAfterTwoMovesInACut`, and `TestABranchThatDiesAfterANewOneIsNamedToo` for the opposite case. Of 60 such days, 58 listed the healthy branch in a name before, 16 of them by itself. None of 100 does now.

**Cost.** The dead link had its name by 100 s on 95% of days, and now has on 89%. If a branch is added, and 40 s later it and a sibling really die together, the sibling had its name late or never in 3 runs of 8.

**Wrong guesses.**

- The trial's own flows do not show the move: few of them cross a named fault. Each fault's moved flows are now noted before trials are weighed.
- The latest date among the dead flows is no guide. A few are dated anew while dead, as their agents withdraw hops.
- Counting the 90 s from the trial's onset let a later trial name the branch, on 2 days of 60.
