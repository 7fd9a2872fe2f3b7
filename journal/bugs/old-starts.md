# A backlog from old starts cut an agent off its plan

**Found by** a model's test of the clients. After 12 restarts in an outage, an agent got no plan for 31 s.

**Cause.** The router remembers 8 starts of an agent. It sent a forgotten one's batches to the newest start's shard, but looked for its plan nowhere.

**Fix.** The plan is sought where the batches go. **Test.** `TestOldStartsDoNotCutAnAgentOffItsPlan`.

**Cost.** None. An agent that has also moved to another site still waits for its next hello.
