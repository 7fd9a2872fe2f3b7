# Remote write sent an outage's minutes without their backlog

- **Found by** a tester (a model), on real processes. After 200 s down, a minute of 5,261 probes was sent as 355, and the next not at all.
- **Cause.** The leader took 5 s of quiet to mean that the shards held nothing more. The backlog came just after a round, and the next is 10 or 60 s later.
- **Fix.** The quiet must last the 90 s that any minute waits. Followers now follow the watermark, so a change of leader is no longer taken for an outage.
- **Test:** `TestRemoteWriteWaitsWhileShardsOweTheTimeBeforeAnOutage`, which now has a late backlog and demands the longer wait.
- **Cost.** After an outage, the first minutes are sent about 100 s later, or up to 10 minutes while old results keep coming. The outages [now come from the log](remote-write-waited-for-each-leader.md).
