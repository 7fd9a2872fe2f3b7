# Remote write sent nothing while leaders kept restarting

- **Found by** the last outside record: twelve site-minutes were due, and none was sent.
- **Cause.** Each node kept the [wait for backlogs](remote-write-omitted-a-backlog.md) in memory, and knew an outage only as a leap of the watermark that it had seen. Its own start looked like one.
- **The same cause,** found by a tester (a model): a follower's wait ran out in its 10th minute, so it sent at once after the next outage, and one minute had 15,563 of 49,518 probes. An outage of over 10 minutes also used up the wait by itself.
- **Fix.** The log's state keeps the last 64 times in which the watermark fell over 20 s behind. A minute waits only for the outages that began before it was due, and for at most 10 minutes after the first of them.
- **Two leads of that tester's,** both shown by tests. With the agents cut off and the cluster well, their minutes were passed as empty. Now no minute is passed while nothing later is stored, and a leap in the evidence is an outage too; the minute in which the cut begins needed [another fix](remote-write-sent-before-most-sites-were-back.md).
  A new voter that heard no other started from the present, and the leader took that over. It now needs to hear half of them.
- **Tests:** `TestRemoteWriteSkipsNoMinuteWhileNothingComes`, `TestATimeInWhichTheAgentsWereCutOffIsAnOutage`, `TestANewVoterThatHearsNobodyMakesRemoteWriteSkipNothing`, `TestALeaderThatHasJustStartedWaitsOnlyForAnOutage` and `TestEachOutageIsNotedOnceAndOutlivesACheckpoint`. `TestOneOutageAfterAnotherHoldsRemoteWriteUpForTenMinutesAtMost` tested the node's memory, which is gone, and now asks the same of the new rule.
- **On real processes,** three nodes whose leader was killed every 27 s sent their first minutes at 99, 159 and 220 s, as they do with no fault. Before, nothing came until 163 s.
- **The tester's two scripts,** with outages of 130 s and 620 s, now get their first posts after 93 s and 109 s, and every minute equals the history.
- **Cost.** The checkpoint holds the outages. Inference that stays over 20 s behind counts as one outage after another, and so do imports that come over 20 s apart with no agents beside them. Minutes then go up to 10 minutes late. `RemoteWriteBehind` also fires on a cluster that gets no evidence.
