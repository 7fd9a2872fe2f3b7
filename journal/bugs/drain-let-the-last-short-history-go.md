# With all disks short, `drain` let the last holder of the history go

- **Found by** a tester (a model), on real processes. A rolling restart lost the 110 s that the nodes had queued, and a rolling wipe lost all of the history.
- **Cause.** Only a whole node was held back. A short one counted as holding nothing, though its file and its queue can fill a new disk.
- **Fix.** Each node says which stretches its file and its queue hold. It is let go only if the voters that stay hold all of them between them, or one is whole.
- **Tests:** `TestTheLastShortVoterThatHoldsTheHistoryIsNotLetGo`, `TestTheOnlyFileIsNotLetGoForCopiesInMemory`, and `TestShortVotersThatAreLetGoLoseNothing`, which mixes crashes, full queues, restarts and wipes on 60 seeds.
- **On real processes** the third `drain` is now refused at once. The restarts lose 0 s of series (100 s before), and the wipes none of the probes (all before). Disks that are swapped for larger ones still drain in turn.
- **A first try** compared one stamp: how far the file and the queue reach with no break. After a crash or a full queue there is a break, and what followed it was let go.
- **Cost.** That node cannot be drained, removed or replaced until a voter has room. A stop with no drain still loses its queue.
- **Not compared:** inherited periods, and what one node has expired and another has not. Two `remove`s at once can each count on the other's node. These are [still open](gaps-in-drain.md).

## Found by reading the code

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Queued sums that followed a gap were dropped once there was room. | The node that gave the gap up ended it at its own queue. | It ends at the first queue of any node, even one with no file. | `TestAGapEndsWhereTheFirstQueueBegins` |
| `remove`, asked of a worker, let the only whole voter go. | The node that was asked took itself for a voter. | It goes by its role. | `TestAWorkerIsNoSpare` |
| The wait had no end and gave no cause if the copy could not go on, as with a voter down. | A node that is behind was taken to be copying. | It says why its last step failed. After a minute of that the command is refused with the cause. | `TestTheWaitForACopyThatKeepsFailingEndsWithItsCause` |

On real processes, three short voters that were killed 40 s apart have a gap of 30 s (110 s before), and the worker refuses until a voter has room.
A copy that goes well is waited for however long it takes, and the node's log says so each minute. A refused `drain` no longer moves the shards first.
