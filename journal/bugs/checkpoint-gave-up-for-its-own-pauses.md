# A checkpoint gave up for its own pauses

**Found by** CI's race stage, on a crowded machine.

**How it showed.** A node that had just restarted could not save a checkpoint: "no node gave a copy of sites-08", with `context canceled` from both hosts.

**Cause.** A fetch was given up after 0.4 s of quiet if its shard seemed stuck. Both errors came from reading a body, so both snapshots were already made. A node that is behind the log pauses such a read for up to 0.5 s, and may also see shards as stuck. The sender yields too. The log does not say which end paused.
The first suspect was HTTP/2 between nodes, which was new. Snapshots do not use it, and this code had not changed.

**Fix.** Once a checkpoint's snapshot has begun to come, it gets the full 20 s, for as long as its sender is a host.

**Test.** `TestAFetchIsNotGivenUpForItsOwnPauses`.

**Cost.** If a sender stops part-way, the checkpoint waits until its copy has been moved, or 20 s.
