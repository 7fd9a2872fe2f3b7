# A node gave up a checkpoint for its own stall

**Found by** CI, once: `TestWorkersTakeAllShardsAndVotersRebuildThemWhenBothAreLost`, under the race detector, with "no node gave a copy of sites-01".

**Cause, from its log and by reading.** The process stood still for up to 1.7 s while it fetched the shards. A fetch is given up after 0.4 s with no byte, if the shard also looks stuck, and a stall makes both true at once. So both hosts were given up. Why the process stalled is not known; other work shared its four cores.

**Fix** (`progress.watch`). The wait counts its own steps, and not the wall clock.

**Test.** `TestAFetchDoesNotBlameItsSenderForItsOwnStall`. The failure itself was not reproduced.

**Cost.** A starved node takes longer to give up a sender that really hangs.
