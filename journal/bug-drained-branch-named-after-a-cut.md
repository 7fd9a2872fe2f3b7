# A drained branch is named after traffic moved twice during a cut

**Found by** a tester (model-run), on real processes, in 2 runs of 8. **Open.** No change was made.

**How it showed.** Agents are cut off from the cluster from 32 to 75 s. Traffic moves from one branch to another at 35 s, and back at 50 s. The first branch dies at 62 s. It is named, and then a second verdict names the other, which is healthy and drained. None of 3 runs without the cut showed it.

**Likely cause, not confirmed.** Some dead flows still have paths through the drained branch. No living flow crosses it, so `adrift` in `solve/deadend.go` takes it for a link on which all flows die.

**Test.** `TestKnownADrainedBranchIsNamedAfterTwoMovesInACut`, an expected failure. The cluster's being down stands in for the cut. Of 40 such days in virtual time, 3 named the healthy branch by itself.
