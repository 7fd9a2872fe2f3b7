# A start's first batch was dated by a guess

**Found by** the project, and kept as a known issue.

**How it showed.** An agent restarted with a slow clock, and its flow moved before it had heard the cluster. The move was dated minutes back, and took the earlier start's probes.

**Cause.** Evidence [in doubt](bug-slow-clock-unplaces-an-early-batch.md) was dated again only if it happened to wait for a definition.

**Fix.** All of it waits for a batch that shows its clock, as long as for a definition. If none comes, it may not land among probes of proved age, since one agent's starts do not overlap.
A trace is put after them. If another start has been heard since, the trace is dropped and the probes are unplaced.

**Test.** `TestABatchThatDefinesItsFlowsWaitsForItsClock`: 200 of 200 seeds failed before, and none after.

**Cost.** Such a batch is mapped one request later. A sender that never shows its clock waits a minute, once for each start.
