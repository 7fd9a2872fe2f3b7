# Cluster time ran ahead

Found by models' independent checks of the core and of the clients' record.

**How it showed.** Growing from one node let one fast clock take cluster time for good, and 99 s old evidence was served. Pauses of 0.3 s, or a link congested one way,
put the watermark ahead of batches that it lacked.

**Cause.** Between two voters the later clock won. And a peer's clock was taken to be read halfway through a round trip, which a pause makes wrong by half its length.

**Fix.** In a tie, the clock nearer to the running median wins. An offset starts at the least that a round trip allows, and moves only as far as a later one proves.

**Test.** `TestANewVotersClockDoesNotMoveClusterTime`, `TestAPauseNeverPutsAVotersClockAhead`.

**Cost.** Another node's clock reads low by the best one-way delay.

**Wrong turns and limits.** A founder whose own clock is fast still sets cluster time ahead, since it is then the majority.

## Across a restart

If both of two voters restarted before the new one's offset was logged, the later clock still won. The log left out offsets near 0, so a voter that had been measured looked like
one that had not. It now lists every voter that was measured, and only those break a tie (`TestANewVotersClockDoesNotMoveClusterTimeAcrossARestart`). That costs one entry when a
cluster starts or grows.

**Still open.** If the log has no offsets, as one from an earlier release may not, the later clock still wins (`TestANewVotersClockDoesNotMoveClusterTimeWithNoLoggedOffsets`).
The fix dropped that input from the test, and an independent check (model-run) had it put back.

## A silent voter's old clock kept its vote

Found by an independent check (model-run). A fast voter was stopped and put right. Then a second ran fast for 3 s, and cluster time stayed an hour ahead. The first one's last
reading still counted, as would its logged offset. A silent voter now stands for cluster time as the others give it (`TestASilentVotersOldClockHasNoVote`). As a cost, `status` shows
no offset for a node that is down.
