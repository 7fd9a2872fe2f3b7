# A node on a slow link was sent one checkpoint after another

Found by a model's reading of the code.

**How it showed.** In the simulator, a node never caught up if a checkpoint took longer to copy than the leader took to save two more.

**Cause.** The leader stopped indexing the entries after a checkpoint that was still on its way.

**Fix.** For 15 minutes after it sends one, it keeps the entries that the receiver needs, unless its disk is short.

**Test.** `TestANodeCatchesUpThoughACheckpointIsOldWhenItArrives`.

**Cost.** With a short `--retain`, up to 15 minutes more of log on the leader.
