# A start's first batch was dated by a guess

**Found by** the project, and kept as a known issue.

**How it showed.** An agent restarted with a slow clock, and its flow moved before it had heard the cluster. The move was dated minutes back, and took the earlier start's probes.

**Cause.** Evidence [in doubt](slow-clock-unplaces-an-early-batch.md) was dated again only if it happened to wait for a definition.

**Fix.** A trace of a flow that has a path waits for a batch that shows its clock, as long as for a definition. If it shows a move, that start's results wait too. If no such batch comes, they may not land among probes of proved age, since one agent's starts do not overlap.
A trace is put after them. If another start has been heard since, the trace is dropped and the probes are unplaced.

**Test.** `TestABatchThatDefinesItsFlowsWaitsForItsClock`: 200 of 200 seeds failed before, and none after.

**A first version held every such batch.** `TestPromisesOnLoopback` then read totals that lacked acknowledged probes. `TestABatchOfUnknownClockWithNoMoveCountsAtItsCut` shows that.

**Cost.** Such a move and its probes reach the map and the totals one request later. A sender that never shows its clock waits a minute, once for each start.
