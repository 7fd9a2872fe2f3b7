# A shard whose last copy was wrecked started afresh, though its log was whole

**Found by** reading [the design](crash-and-dissent.md).

**How it showed.** A site shard's only copy crashed until it gave up its map. Its part of the links' totals was lost, and the watermark stood for two minutes.

**Cause.** Every crash was taken to come from the log, and so to recur in a replay. One that comes from the node's memory does not.

**Fix.** A copy with nothing left and no twin is first rebuilt from its node's checkpoint and log. That goes for the solver too.

**Test.** `TestAnOnlyCopyThatIsWreckedIsRebuiltWithItsTotals`.

**Cost.** If the log does cause the crash, the fresh start waits for one replay.

**Left.** A shard that the log itself crashes 9 times in 5 minutes still starts afresh, without its totals (`TestASiteShardWhoseOnlyCoreIsLostKeepsItsTotalsAndTheWatermark`).
The totals are kept in the tables that are then suspect. No input is known that does it.

## Going on from the checkpoint

We first argued that this rest was outside the promises. The independent check refused that, since a fix was possible wherever the checkpoint is sound and only later entries crash the shard.
So such a shard now takes its map and totals from the checkpoint, skips the entries since, and hands over. The watermark stands for about 5 s, where it stood for two minutes.

| option | outcome |
| --- | --- |
| Keep links' totals in the replicated book | Not built. Every cut would log every link, to guard against a bug that no known input shows. |
| Replay, and skip only the entries that crash | That is what a salvage does eight times already. It leaves half-changed tables behind, which is why it gives up. |
| The checkpoint alone | Chosen. What the shard had reported beyond it is counted as unplaced. |

**Left.** If the checkpoint holds the cause, its totals cannot be believed, and all of them are unplaced.
The test used to commit the fresh start itself, which no fix could have passed. It now wrecks the copy in the same way, and then takes the new step.

## Batches that it never reported

Those between its last report and the rewind or fresh start were in `results_counted`, but neither on a link nor unplaced. The book now counts the results
that it routes to each shard, and each report says how many it covers. The difference is unplaced (`TestWhatALostShardHadNotReportedIsCountedAsUnplaced`).
It includes those batches' trace hops, so it errs high by that much. Decoding them to be exact would hand the book the very input that had crashed the shard.
