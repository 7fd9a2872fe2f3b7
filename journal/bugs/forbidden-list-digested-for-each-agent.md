# A long do-not-probe list was digested for each agent

**Found by** an independent stress check, made by a model.

**How it showed.** With 240 agents, a list of 4 million entries stopped ingest for 40 s or more.

**Cause.** The version of an agent's assignment was a digest of all of it. So the list's 24 MB were encoded again for each agent, inside a cut.

**Fix.** Each shard digests the list once, in small pieces, and mixes that into each version.

**Test.** `TestALongForbiddenListIsDigestedOnceForAllAgents`.

**Cost.** Agents of a cluster that has such a list fetch their assignments once more after the upgrade.
