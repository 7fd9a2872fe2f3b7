# Remote write sent nothing while leaders kept restarting

- **Found by** the last outside record: twelve site-minutes were due, and none was sent.
- **Cause.** Each node kept the [wait for backlogs](bug-remote-write-omitted-a-backlog.md) in memory, and knew an outage only as a leap of the watermark that it had seen. Its own start looked like one.
- **The same cause,** found by a tester (a model): a follower's wait ran out in its 10th minute, so it sent at once after the next outage, and one minute had 15,563 of 49,518 probes.
- **Fix.** The log's state keeps the last 64 times in which the watermark fell over 20 s behind. A minute waits only for the outages that began before it was due, and for at most 10 minutes after the first of them.
- **Tests:** `TestALeaderThatHasJustStartedWaitsOnlyForAnOutage` and `TestEachOutageIsNotedOnceAndOutlivesACheckpoint`. `TestOneOutageAfterAnotherHoldsRemoteWriteUpForTenMinutesAtMost` tested the node's memory, which is gone, and now asks the same of the new rule.
- **On real processes,** three nodes whose leader was killed every 27 s sent their first minutes at 99, 159 and 220 s, as they do with no fault. Before, nothing came until 163 s.
- **Cost.** The checkpoint holds the outages. Inference that stays over 20 s behind counts as one outage after another, so minutes then go 10 minutes late.
