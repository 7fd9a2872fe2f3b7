# A restored engine chose another peer

**Found by** the engine's fuzzer, after 27 minutes and about 11,000 runs on fresh seeds.

**How it showed.** A restored engine gave an agent one peer more than its twin did, and a verdict's share of traffic then differed.

**Cause.** An agent's name can be in two shards under one site. Both entries have one rank as a peer, the tie went by their order, and a restore changes that order.

**Fix.** The shard breaks the tie. **Test.** `TestAPeerDoesNotDependOnTheOrderOfItsSitesAgents`. **Cost.** None.
