# A shard whose last copy was wrecked started afresh, though its log was whole

**Found by** reading [the design](bug-crash-and-dissent.md).

**How it showed.** A site shard's only copy crashed until it gave up its map. Its part of the links' totals was lost, and the watermark stood for two minutes.

**Cause.** Every crash was taken to come from the log, and so to recur in a replay. One that comes from the node's memory does not.

**Fix.** A copy with nothing left and no twin is first rebuilt from its node's checkpoint and log. That goes for the solver too.

**Test.** `TestAnOnlyCopyThatIsWreckedIsRebuiltWithItsTotals`.

**Cost.** If the log does cause the crash, the fresh start waits for one replay.

**Left.** A shard that the log itself crashes 9 times in 5 minutes still starts afresh, without its totals (`TestASiteShardWhoseOnlyCoreIsLostKeepsItsTotalsAndTheWatermark`).
The totals are kept in the tables that are then suspect. No input is known that does it.
