# A dead branch that is drained and put back ends badly

This bug is open.

**Found by** written days in virtual time.

**How it showed.** A branch is dead from 30 to 120 s. If it is drained from 55 to 85 s, its verdict still says at 115 s that no traffic crosses it.
If it is drained from 52 to 62 s, a second verdict is open 40 s after the repair. Each left a verdict open 70 s after the repair on 1 seed of 7.

**What is known.** In the run that was traced, the flows that moved back kept their old paths, and no dead end was found. The second verdict's harm was put on a healthy branch.
After the repair its flows were traced onto the repaired one, so its vigil took them for drained. No fix has been tried.

**Expected to fail.** `TestKnownADeadBranchThatIsPutBackIsSaidToCarryNothing`, `TestKnownADeadBranchThatWasPutBackLeavesAVerdictAfterItsRepair`.
