# Sound agents were called clones after a long outage

**Found by** an independent check of the clients' record, once, after an outage of 16 minutes.

**How it showed.** Four agents of eight put a batch or two in `rejected/` and took new identities. The counts were right.

**Cause.** As the cluster came back, it counted a fresh batch whose call then timed out. That batch joined the end of the backlog, and was repeated after more than 2,048 others. The cluster keeps only so many digests of each agent, and calls an older repeat a `conflict`.

**Fix.** When fresh batches get through again, and at a start, the newest 32 batches of a backlog of over 1,024 go first.

**Rejected.** Putting every batch that was ever tried at the front. In an outage that is a large part of them, so the backlog would go backward, and the one that matters would be buried again.

**Cost.** Those 32 arrive out of order, as fresh batches do.

**Test.** `TestTheNewestOfALongBacklogIsRepeatedWhileTheClusterStillKnowsIt`.
