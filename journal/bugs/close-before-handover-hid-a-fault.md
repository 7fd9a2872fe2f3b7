# A close just before a handover hid its fault

**Found by** a tester (a model).

**How it showed.** An operator closed named delays while the solver was away, and the next solver skipped the log. The delays went on with no verdict, and their links read `healthy`.

**Cause.** The ledger dropped a verdict's witnesses as it closed it. Only a solver that had them could start the successor which watches the place.

**Fix.** A verdict that is closed by hand keeps its record until a solver's own answer has the close. A solver that inherits it so opens it again, and hears of the close in its first cut.

**Test.** `TestACloseKeepsTheWitnessesUntilTheSolverHasHeardOfIt` and `TestACloseThatOnlyTheNextSolverHearsOfLeavesASuccessor`.

**Cost.** None.
