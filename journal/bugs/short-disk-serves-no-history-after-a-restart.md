# A node with a short disk serves no history after a restart

**Open. Found** while fixing the history's handling of short disks.

**How it shows.** A short node answers for whole hours that nothing since has changed. After a restart it refuses those too, until it has room. No answer is wrong.

**Cause.** Only its queue tells which hours have changed since its file stopped, and the queue is in memory.

**Tried.** No fix.

**Test.** `TestKnownAShortDiskServesNoHistoryAfterARestart`.
