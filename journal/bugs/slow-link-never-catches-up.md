# A node on a slow link was sent one checkpoint after another

Found by a model's reading of the code, and then shown by a model's check of the clients' record. The rest of the fix is in [a later entry](slow-link-spent-on-checkpoints.md).

**How it showed.** On a link with 1.5 times the log's rate, a restarted voter was sent 8 or 9 checkpoints, and was not ready in 180 s. At twice the rate it took 103 s.

**Cause.** The leader stopped indexing the entries after a checkpoint that was still on its way. The node also deserted its leader whenever its own full link delayed a commit,
and fetched shards for checkpoints that it was too far behind to save.

**Fix.** For 15 minutes after it sends a checkpoint, the leader keeps the entries that the receiver needs, unless its disk is short. A node that is catching up deserts
no leader that has committed beyond it, and fetches no old entries.

**Test.** `TestANodeCatchesUpThoughACheckpointIsOldWhenItArrives`, for the first cause. The simulator has no bandwidth, so the desertion has no test; its warnings left the real node's log.

**Cost.** With a short `--retain`, up to 15 minutes more of log on the leader.

**What is left.** At 1.5 times the rate the node is now sent one checkpoint, and is still not ready in 180 s, even if it starts no checkpoints of its own. The cause was not found.
At twice the rate it took 109 s, and 55 s when it started none (one run each, and the second needed no checkpoint).
It has no test. The ledger alone, without checkpoints or shards, did not show it: after 4 s away, behind a reader limited to 1.5 times the log's rate, a voter served a read in 10 s (two runs).
