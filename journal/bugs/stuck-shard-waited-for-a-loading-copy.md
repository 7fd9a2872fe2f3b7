# A stuck shard waited a minute or two for a copy that never loaded

**Found by** a whole run of CI: `TestWorkersTakeAllShardsAndVotersRebuildThemWhenBothAreLost` failed once in the race stage.

**How it showed.** Both workers' inference was wedged, and voters took their shards as they should. Then the process stood still for 1.2 s, and five shards went back to a wedged worker. The watermark stood for 60 s.

**Cause.** Only a shard with all copies ready was rescued. One that had a wedged "ready" copy and a wedged loading one waited until a node was shunned, which takes a minute, and only one node is shunned in five.

**Wrong guess.** The log is full of "a copy has fallen behind, and loads again", which looked like a livelock. Those copies had a voter beside them, and held nothing up. The five shards that the log does not mention were the stuck ones. The test's later failures only follow from the first: its sites had been silent for over a minute.

**Fix.** A shard that has been stuck for 15 s with no new host is rescued, whatever its copies say. A busy cluster gives it up to 30 s.

**Test.** `TestAShardIsRescuedFromAHostThatNeverLoadsIt` stops one of three workers and wedges the others. Before, reads failed for the whole 120 s. After, six runs took 6 to 25 s.

**Cost.** A shard whose replay takes over 15 to 30 s gets one more loading copy each time that passes, and at most four hosts.
