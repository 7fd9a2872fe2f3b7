# Three messages misled an operator

**Found by** an independent check (model-run) of the operator's tools, on real processes.

**A removed worker said that an election was under way.** A worker that is no member was always taken to be joining. Once it has been admitted, it now says that it was removed, and how to join again.
`TestARemovedWorkerSaysSoAndJoinsAgainWhenRestarted`.

**With every disk full, `recover` advised `--force-alone`,** which can lose data and makes no room. It now names the full disk, if it is that of the node asked: `TestARecoveryThatFailsOnAFullDiskSaysSo`.
`cluster list` shows it too: `TestClusterListShowsAFullDisk`. It is not put in the node's own reason for waiting, since such a node still serves reads.

**`audit` gave the first release's batches as "from a checkpoint".** It took their totals from the receipts, and never decoded them. It now recounts them, but for any that today's decoder refuses.
`TestDataFromEachReleaseOpensWhole` now demands that.

**Cost.** The audit decodes more.
