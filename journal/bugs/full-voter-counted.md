# A voter with a full disk was counted on

Found by an independent tester of the operator's tools.

**How it showed.** One of three voters had a full disk. `cluster remove` of a sound one succeeded, and writes stopped as the disk went on filling. `drain` gave no answer in 40 s.

**Cause.** A full voter refuses writes, but saves entries for a little longer. So it answered the roll call and the census.

**Fix.** Both ask whether a voter will last: it is not drained, and its disk is not full. `drain` therefore refuses before it moves shards.

**Test.** `TestAVoterWithAFullDiskCannotStandInForOneThatGoes`.

**Cost and limits.** Make room, or remove the full voter, before taking out another.

**A regression, found by an independent check.** With all three disks full, `cluster replace` stopped halfway, since no majority of the rest had room. That is just when an operator needs it. Full voters now count when the one that goes is full too (`TestAVoterWithAFullDiskCanGoThoughAnotherIsFull`).
