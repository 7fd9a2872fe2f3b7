# A node with a slow disk serves series that lack the last steps (open)

- **Found by** a tester (a model). With syncs of 1 s, 99 of 282 reads on a follower lacked what the leader had just given, up to 9 s after a step's end. Nothing is lost.
- **Cause.** After a slow write the node rests, and answers from a file that may be 30 s behind its queue.
- **No fix was tried.** To refuse would fail every read of the present on a large cluster, where all writes are slow. To add the queued rows to each read is right, but repeats most of a write's work, and there was no time to measure that.
- **Test:** `TestKnownANodeWithASlowDiskServesSeriesThatLackTheLastSteps`, which is expected to fail.
