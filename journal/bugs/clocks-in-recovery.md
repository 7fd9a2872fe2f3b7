# Wrong clocks and last copies in recovery

Found by an independent check (model-run) of recovery and salvage, on real processes. The lists that it found misordered are in [second-history.md](second-history.md).

## A recovery under a fast clock outranked a later one

**How it showed.** A voter was an hour fast at one accepted loss and missed the next. Its return stopped the serving cluster. If the first recovery had logged an entry and
committed none, the two histories were not even told apart.

**Cause.** Eras follow one node's clock, and the higher era won.

**Fix.** Nodes of two histories tell each other their eras. A history outranks those that it descends from. If each has an era that the other lacks, the one with a majority of
disks wins, since a recovery takes that majority. The clocks decide only if both have one, or neither has and an operator insists.

**Test.** `TestASecondRecoveryOutranksAFirstOneWithAFastClock`.

**Cost.** A returning voter hands over one greeting later. **Wrong turn.** Taking the earliest of the voters' clocks only moves the bug to a slow clock at the second recovery.

## One fast clock set a refounded cluster's time

**How it showed.** Two empty voters accepted a loss, one an hour fast. The watermark stayed an hour ahead after the third returned.

**Cause.** With no logged offsets the later of two clocks won, and cluster time never goes back.

**Fix.** Before the first cut there is no outage to hide, so the earlier wins while a voter is unheard. Offsets are logged before the cut that they explain.

**Test.** `TestOneWrongClockDoesNotSetTheTimeOfARefoundedCluster`. **Cost.** If the wrong clock is the slow one, time jumps forward when the third voter returns.

## A worker kept the only copy from a refounded cluster

**How it showed.** Two empty voters accepted a loss. A worker with the only copy of acknowledged evidence kept it until `cluster add --worker`.

**Cause.** Only members of the new cluster handed over, and empty voters know of no workers.

**Fix.** A worker also hands over if the new cluster's voters are a majority of its own.

**Test.** `TestAWorkerHandsOverToEmptyVotersThatAcceptedTheLoss`.

**Wrong turn.** Dropping the test of membership is not safe. Two machines of five, reused for another cluster that was recovered, would make the other three set their logs aside.

## `cluster replace` let the only voter go with the only copy

**How it showed.** It returned while the old node alone had the old raw evidence, and `audit` then exited 0.

**Cause.** The new voter's word that it lacked nothing could be from before it was sent a checkpoint, and its figures lagged that checkpoint by up to 250 ms.

**Fix.** Installing a checkpoint updates the figures at once, and only a voter that has reached the holder's checkpoint is believed.

**Test.** `TestTheOnlyVoterIsNotReplacedBeforeItsOldEntriesAreFetched`. **Cost.** Just after a checkpoint, `drain`, `remove` and `replace` can wait 0.5 s longer.
