# Remote write never sent the last minute before an outage

- **Found by** a tester (a model), on real processes, with 9,000 flows in a shard and 160 s down.
- **Cause.** The minute was overdue at the first cut after the start, and was read empty. A large shard takes many cuts to give out its sums.
- **Fix.** Minutes fall due by the watermark. After a leap in it, the leader waits until nothing has been added to the earlier time for 5 s. A shard that still owes adds an empty row at each cut.
- **Not done:** to wait for quiet alone. A shard gives out nothing for up to 20 s while it sweeps its flows.
- **Tests:** `TestRemoteWriteWaitsWhileShardsOweTheTimeBeforeAnOutage`, `TestAfterAnOutageEveryCutTouchesItsTimeUntilTheSumsAreOut`.
- **Cost.** A new leader waits 5 s, and up to 90 s while a backlog arrives.
