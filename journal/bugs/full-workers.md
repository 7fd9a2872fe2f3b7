# Workers with full disks kept shards that they could not speak for

**Found by** a model's check of the core. With two such workers, the death of one voter stopped everything for 28 s.

**Cause.** A full node follows the log but proposes nothing. The leader took it for well, and gave it back each copy that had been rescued to a voter.

**Fix.** A node whose disk is short writes a beat to the log each second. One that has missed 2.5 s of them gets no shards.

**Test.** `TestANodeThatCannotWriteGetsNoShards`. **Cost.** One small entry a second from each node that is short.
