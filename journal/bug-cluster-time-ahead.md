# Cluster time ran ahead

Found by models' independent checks of the core and of the clients' record.

**How it showed.** Growing from one node let one fast clock take cluster time for good, and 99 s old evidence was served. Pauses of 0.3 s, or a link congested one way,
put the watermark ahead of batches that it lacked.

**Cause.** Between two voters the later clock won. And a peer's clock was taken to be read halfway through a round trip, which a pause makes wrong by half its length.

**Fix.** In a tie, the clock nearer to the running median wins. An offset starts at the least that a round trip allows, and moves only as far as a later one proves.

**Test.** `TestANewVotersClockDoesNotMoveClusterTime`, `TestAPauseNeverPutsAVotersClockAhead`.

**Cost.** Another node's clock reads low by the best one-way delay.

**Wrong turns and limits.** A founder whose own clock is fast still sets cluster time ahead, since it is then the majority.
If both of two voters restart before the new one's offset is logged, within a second of `cluster add`, the later clock still wins: the readings equal those of a clock that was
set back in an outage. `TestANewVotersClockDoesNotMoveClusterTimeAcrossARestart` is expected to fail.
