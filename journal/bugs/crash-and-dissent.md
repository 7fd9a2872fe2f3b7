# A crashed site shard lost its totals, and the first copy to speak was believed

**Found by** reading the design. Both were in the manual.

## A crash in both copies

**How it showed.** A panic that the log causes hits both copies. The shard started afresh: its part of the links' totals was gone, and the watermark stood for two minutes.

**Cause.** The whole shard was given up, though its map and counts are flat tables that most of its code only reads.

**Fix.** The copy keeps those, drops its trials and chart, rebuilds its indexes through a snapshot, and counts on as one that is astray. If its twin crashed too, a handover lets it lead.
A cut notes how far it got, so nothing counts twice. The 9th crash in 5 minutes starts it afresh, since the cause may lie in what was kept.
The handover first took 13 s: a copy tried to heal only when an entry woke it, and cuts are rare while a shard is silent. It now has a timer.

**Tests.** `TestACrashOfASiteShardLosesNoTotalsAndLittleTime`, `TestACrashInACutLosesOnlyTheResultThatCausedIt` and, on two nodes, `TestACrashOfBothCopiesKeepsTheTotals`.
The first used to crash a copy by taking its whole core away, which no entry can do. It now gives every copy a ruling that panics.

**Cost.** The watermark stands for about 6 s. The batch or result that caused the crash may be missing from the links' totals.

**Still open.** A shard with no core left to keep starts afresh, as before. The first test's old form shows that, and an independent check (model-run) had it put back
(`TestASiteShardWhoseOnlyCoreIsLostKeepsItsTotalsAndTheWatermark`).

## Copies that differ

**How it showed.** A spoilt copy that spoke first replaced the sound one.

**Cause.** Two copies have no majority.

**Fix.** A copy that differs counts on, and its node replays a third from its checkpoint and log. If that gives the same output, a handover overrules the copy that spoke.
Waiting for both copies before taking any output was rejected: the slower would set the watermark, and one death would stop it.

**Tests.** `TestOfTwoCopiesThatDifferTheSoundOneIsKept` and, on two nodes, `TestACopyThatIsSpoiltAndSpeaksFirstIsOverruled`.

**Cost.** A replay for each difference.

**Left.** What the spoilt copy said stands until the replay ends. It still wins if the checkpoint holds its fault, or if its twin was loading from it.
A copy overrules at most once in 5 minutes.
