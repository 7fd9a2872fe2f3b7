# A crash in both copies of one shard dropped every shard

**Found in** the project's own records. The watermark stood for two minutes, and all link totals were lost.

**Cause.** Shards and solver tell each other only what has changed, so none could start afresh alone.

**Fix, in part.** The others now hand over, as in an upgrade. A lost solver costs 30 s and no totals. A lost site shard costs its own totals.
A second restart within 5 minutes keeps nothing, since the cause may lie in what was kept.

**Test.** `TestACrashOfTheSolverKeepsTheMapUnlessItRecurs`.

**Still open.** A lost site shard stops the watermark for two minutes, since its sites would read as healthy (`TestASiteShardWhoseOnlyCoreIsLostKeepsItsTotalsAndTheWatermark`).
Of two copies that differ, the first to speak wins (`TestOfTwoCopiesThatDifferTheSoundOneIsKept`). To tell which is sound takes a third, before the report is used; that was not tried.

## Starting afresh was proposed as a limit, and stays open

It happens only if a bug makes a shard panic nine times in five minutes, or leaves its tables unreadable, and a replay of the log meets the same bug. That is outside the promises, which are about lost nodes.
What the shard would keep is then the suspect, and what would rebuild it has just crashed, so any code that keeps the totals can be given a bug that it cannot survive. No acknowledged result is lost:
`results_counted` and the raw log stay whole. While the shard maps its sites again, reads are refused and not wrong.

An independent check (model-run) refused that argument. It shows that no fix covers every such bug, but for some the totals alone could be saved, so a fix is possible.
