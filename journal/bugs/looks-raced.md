# One trial's look read another's finding while that was being changed

**Found by** reading, while looking for causes of [copies that differed](restored-solver-differed.md) in a run that did not repeat.

**How it showed.** The race detector reports it when one fault is repaired as another is named. CI did not run the solver with it. It is not proved to have caused that run's failure.

**Cause.** Trials are looked at side by side. The test for loss that has narrowed to a few flows asked whether another trial had a finding, which that trial's own look rewrites in the same cut.
So whether a fault counted as repaired could depend on which goroutine ran first, and two copies of the solver could differ with no restore.

**Fix.** The court holds each fault as it stood before any look.

**Test.** `TestALookSeesOtherFaultsAsTheyWereBeforeAnyLook`, and `TestScripts/together` with `-race`, as CI now runs it.

**Cost.** A look learns of another's new finding one cut later.
