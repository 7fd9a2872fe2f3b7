# Some agents went on probing forbidden addresses

**Found by** an outside tester, at b632c0dd. The full disk was known from reading.

**How it showed.** One of two agents under one name probed a newly forbidden address for up to 40 s. An agent that could not save the list, and restarted with no cluster, went by the list before.

**Cause.** The list was a part of the plan, so it waited for a deal, and only one start of a name had any. A save that failed left no trace.

**Fix.** The list joins an assignment as that is served. The top bits of a version name the list, so any start that holds another gets the present one with its next batch. A save first renames the old file, which needs no room. A start that finds it unfinished probes nothing until the cluster answers.

**Test.** `TestEveryStartUnderANameGetsANewForbiddenListAtOnce`, `TestAStartAfterAListWasLostToAFullDiskProbesNothingUntilItIsToldAgain`.

**Cost.** An agent that lost the list measures nothing during that outage.

**A first version made a worse bug.** It also sent the bare list to a start that had no plan yet. That replaced the assignment which the agent had kept, so with any list a restart dropped every flow. A tester found it within 15 minutes.

## A copy that got no plan

It went by the list on its disk after 30 s. Now a start that has had no plan for 25 s says that it holds an outdated one, and logs that another agent may have its name.
The planner answers that as it does any copy's: with the name's assignment and the present list. No format changed.

**Test.** `TestAStartThatGetsNoPlanAsksForTheForbiddenList`, and one more case in the planner's test above.

**Cost.** Such a copy probes the name's targets with no leases, at the rates of an agent with no plan.

**Left.** Two agents under one name still take turns at being planned. If each gets a plan now and then, no log says so.
