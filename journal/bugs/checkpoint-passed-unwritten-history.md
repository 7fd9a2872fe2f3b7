# A restart during a large import lost history for good

**Found by** an outside tester, at 7273763c.

**How it showed.** A node with a third of a core was restarted just after a checkpoint, while 143 MB were imported. The series lacked 202,770 and 22,980 of 2,592,000 probes in two runs, and to import again added nothing.

**Cause.** A checkpoint waited 10 s for the history's file, and was then saved whatever had come of it. It did not wait at all if the last step had any trouble, and a parting checkpoint went ahead when its 5 s were up. A restart replays only what follows the checkpoint. Nothing slowed an import for the file either, so the queue could overflow on every node at once.

**Fix.** A checkpoint waits for the file, however long that takes, and is not saved if writes fail or the node stops. It goes ahead only if the disk is short, or the file must be copied anyway. A node throttles imports while 32 MiB wait, and backlogs from 128 MiB, since their senders can keep them.

**Test.** `TestACheckpointWaitsForASlowFile`, `TestOnlyAShortDiskOrACopyLetsACheckpointPassUnwrittenHistory`, `TestImportsAndThenBacklogsWaitBeforeTheQueueOverflows`.

**Cost.** Imports go no faster than the history is written. A node whose file hangs or fails saves no checkpoint until its disk is short, so it restarts more slowly.

**Left open.** Fresh batches never wait for the file. If they alone put every voter 256 MiB behind, which is 6 minutes' worth at Kestrel load, there is a gap (`TestKnownLiveResultsCanOutrunEveryVotersHistory`). Two ways were weighed, and neither was built:

| way | why not |
| --- | --- |
| Refuse fresh batches | One slow file would blind the cluster, for the sake of charts. |
| Keep only log indexes in the queue, and read the sums again | It rides out a slow hour on all voters. But one node that is always too slow would never save a checkpoint again, where today it copies from the others. Outputs also span entries, and drains count on the queue being in memory. |
