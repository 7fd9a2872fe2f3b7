# A second fault's verdict was merged into one that did not cover it

**Found by** a tester (model-run), on outside workloads. It was 8 of the 10 faults that lost their verdicts there.

**How it showed.** An `undetermined` verdict closed as `merged` while its fault went on. `lab score` counted no error.

**Cause.** Harm that had been told from the named faults was still merged once it had passed for their echo for 30 s. A finding also took in harm that began plainly before it.
The scorer excused any merge into an open verdict, and then took that one to be about the merged fault.

**Fix.** A verdict that was ever told apart is merged as an echo only on the named fault's own wire. A steady fault does not explain harm that was news before it began.
The scorer counts a merge into a verdict that is placed at other faults only as a false all-clear. It then objects to 2 of the 3 reported runs, as b632c0dd makes them.
The third verdict never suspected its fault's place, so nothing ties it to that.

**Tests.** `TestAVerdictIsMergedOnlyIntoOneThatCoversIt`, `TestAMergeIntoAnotherFaultsVerdictIsAFalseAllClear`.
The three runs had lost their merges to other changes, so the first test sets up the solver's state.

**Cost.** An echo that was once taken for another fault keeps its id until its flows are well.
