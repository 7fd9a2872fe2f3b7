# Wrong clocks and last copies in recovery (open)

Found by a model's independent check of recovery and salvage, on real processes. None is fixed. Each has a test that is expected to fail.

| How it showed | Cause | Test |
|---|---|---|
| A wiped founder ran alone an hour fast, and took a do-not-probe list. Its clock was put right, and salvage put that list over a later one. | `StrayList` corrects by the node's present offset, not by the one when the list was set. | `TestAListSetByAFastClockThatWasPutRightDoesNotUndoALaterOne` |
| `cluster replace` of the only voter returned while the old node had the only copy of old raw evidence. `audit` then exited 0. | Probably that `HoldsLastCopy` trusts figures which only `Trim` refreshes, every 250 ms. It is a race. | `TestTheOnlyVoterIsNotReplacedBeforeItsOldEntriesAreFetched` |
| Two empty voters accepted a loss. A worker with the only copy of acknowledged evidence kept it until `cluster add --worker`. | `refoundedBy` needs the node to be a member of the new cluster. | `TestAWorkerHandsOverToEmptyVotersThatAcceptedTheLoss` |
| A voter was an hour fast at one accepted loss and missed the next. Its return stopped the serving cluster. | `nextEra` reads one node's own clock. | `TestASecondRecoveryOutranksAFirstOneWithAFastClock` |
| Two empty voters accepted a loss, one an hour fast. The watermark stayed an hour ahead after the third returned. | With no logged offsets, `Timekeeper.Vote` takes the later of two clocks, and cluster time never goes back. | `TestOneFastClockDoesNotSetTheTimeOfARefoundedCluster` |
| A voter returned with its slow clock put right, and its later list was refused. | `StrayList` takes a change of offset for a history that ran fast. It shows only if the new offset is logged first. | `TestALaterListIsSalvagedFromAVoterWhoseSlowClockWasPutRight` |

The two tests of lists and the one of cluster time are given the state that those steps leave, and do not run the steps.
