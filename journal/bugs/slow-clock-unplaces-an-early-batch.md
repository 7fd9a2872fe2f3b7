# A slow clock left an early batch's probes unplaced

**Found by** `TestPromisesOnLoopback`, seed 411817379: the nodes counted 204 of 206 probes on a marked link, and `results_unplaced` was 2.

**Cause**, from the run's log. A witness restarted with its clock 483 s slow, just before all nodes were killed. Its fifth batch was the first to arrive, in a request that left
before the agent had heard the cluster's time. So it was dated "at some time in the last 484 s". Its 2 probes waited for the first batch, which defines and traces their flow.
That came 57 ms later with the clock's offset, and was dated rightly. The probes kept their wide date, which began over 30 s before the flow's first trace.

**Fix.** The batches of one start share a clock. A batch in doubt takes the offset of the one that came before it. If there was none, its results and traces that still wait
take that of the next (`internal/shard/redate.go`). Their age stays unproved, so the solver does not weigh them. A start with no batch in doubt goes as before.

**Test.** `TestABatchOfUnknownClockIsDatedByTheRestOfItsStart`, 200 seeds. Before, 275 probes were unplaced, and 8 seeds put probes or the flow on the wrong branch,
since a move in such a batch was taken for older than the first trace. Now none is.

**Wrong guesses.** Starvation: the order of arrival is enough. The test first asked that sums across a move be placed, which they never are.

**Left.** If its flows are defined before any batch shows the clock, a batch in doubt is not dated again. Its probes can then be unplaced, and a move in it counts as older than it is.

**Cost.** One pass over what waits, when a doubt ends. A few bytes for each waiting result and trace.
