# An alert said that a fault was over while it was back

**Found by** a tester (a model), on real processes.

**How it showed.** A link was repaired, a window was added, and the loss came back within the minute for which a cleared alert fires on. The pager was told `cleared`.

**Cause.** An alert keeps its first end, and that of the repair still lay ahead.

**Fix.** A fault that is back drops an end that has not been told yet. It ends as `maintenance`.

**Test.** `TestAFaultThatComesBackInAWindowIsNotSaidToBeOver`.

**Cost.** None.
