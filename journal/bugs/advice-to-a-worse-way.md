# Advice moved traffic to a way that lost ten times more

**Found by** a tester (a model), on real processes.

**How it showed.** The way in use lost 5% and the standby 50%. 94 of 96 rows said to move.

**Cause.** The best alternative was the best of those that go round the fault, however bad.

**Fix.** An alternative that is plainly lossy and would not halve the loss is `no_better`, and is never advised.

**Test.** `TestNoMoveIsAdvisedToAWayThatLosesMore`.

**Cost.** A prefix whose host loses 2% or more by itself gets no advice under a light fault.
