# After a restore, the map kept old paths and cleared a dead link

**Found by** an independent check (model-run) of the operator's tools, on real processes.

**How it showed.** A dead link was named, a backup was taken, and the link was costed out. The backup was restored while the agents ran, and 25 s later the verdict was `cleared`.
`--force-alone` and `recover --accept-loss` did the same.

**Cause.** An agent reports a change of path once. That batch was lost with the log, so good probes were counted on the dead link.

**Fix.** When batches of an agent's present start are missing, and none of them has come for 3 s, its shard asks it to restate its paths.
That goes by the numbers, so it covers every way of losing a batch. A backlog that keeps coming causes no request.

**Wrong turn.** Timed from the cut at which the gap was seen, an outage counted towards the 3 s, and every agent would have restated after one.

**Test.** `TestAnAgentRestatesItsPathsOnceIfItsBatchesAreLost`, and the check's script.

**Cost.** An agent whose backlog is held back restates its flows too, at most every 30 s. For the first 4 s or so, probes still count on the old paths.
After an outage it was [much longer](cleared-beyond-a-gap.md).
