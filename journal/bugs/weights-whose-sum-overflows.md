# Weights whose sum overflows made every fault small

**Found by** an independent check (model-run).

**How it showed.** With weights of 1e308, a fault on half of the prefixes was a warning, "affecting under 0.001% of traffic".

**Cause.** Each weight was finite, but their sum was not, so every share came to 0.

**Fix.** A new list with a weight over 1e300 is refused, with its line. The planner, the agent and the coverage page each add weights up, so the check is where they are read.

**Cost.** A list that a cluster has already stored is read as before, and stays wrong until it is replaced.

**Test.** `TestWeightsThatCannotBeAddedUpAreRefusedUnlessStored`.
