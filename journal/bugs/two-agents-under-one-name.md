# Two agents under one name took the plan from each other

**Found by** reading the planner. It was a known issue.

**Cause.** The start with the newest measurement got the plan, which with two running changed at every batch. Each change ended the orders, so neither served a trial.

**Fix** (`planner/clones.go`). A start that has lost the name gets it back only when the holder has measured nothing for 5 s. Meanwhile its old orders are ended. Its results still count.
A start that has yet to measure is not held off, so an old spool cannot delay an agent that has just restarted.

**Test.** `TestOfTwoAgentsUnderOneNameTheLaterKeepsThePlanUntilItStops`.

**Cost.** When the later one stops, the other waits 5 s for the plan.

**Left.** The earlier one keeps its last leases, and does not log that it has lost the plan: no answer of the cluster says so.
