# Dead flows with no calm past got no verdict

**Found by** an independent check (model-run) of the fixes to the verdicts.

**How it showed.** A dead link was drained and put back. A quarter of all traffic was lost, and the only verdict said that none crossed the place.
The same happened to any dead link that traffic moved onto. And a target that died during a fault on its link got no verdict once the link's had cleared.

**Cause.** Harm at the end of a path is news only if its flows were seen well. A flow that moves loses its past, and the target's past was the link's fault.

**Fix.** Dead flows that have moved, and no longer reach their targets, are news. So is a silent target that lost little outside the times when a verdict covered the way to it.

**Left.** Both verdicts are `undetermined`. No trace crosses a dead link, so it is not named again, and its first verdict stays beside the new one.

**Test.** `TestNoVerdictEndsBeforeItsFault`. The fix was checked in virtual time only.
