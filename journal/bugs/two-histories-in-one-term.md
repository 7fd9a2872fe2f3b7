# Two histories that reach one term are mixed

**Found by** [a search of changes of voters](voter-added-again-is-no-guard.md), in which two nodes led one term. It has been shown only in the simulator.

**How it shows.** Three voters are stopped, backed up and started, and later gain a fourth. They are restored, with their old `--peers`, while it is down, and serve: that is a limit in the manual.
When it returns they should stop, and hand over what they confirmed. In 32 runs of 5,000 nobody noticed. Raft joined the two logs, so nodes held different entries at one index.
In 5 runs of 5 where the restored log was the longer, no leader was elected in the 5 s that were watched.

**Cause.** Histories are told apart only by terms and indexes. Both starts leap from the backup's term by a random amount below 256, and the highest of three wins, so 1 pair in about 140 lands on one term.
Those were exactly the 32 runs. The other 4,968 were all noticed.

**Fix.** The store remembers where each term began, and a checksum of each of its first 16 entries, also in checkpoints. A hello carries those of its last term.
One leader wrote all of a term, so two logs that differ there are two histories, whether or not the entries are committed. No new entry is needed: cuts and tickets differ between any two runs.
The first try had one checksum of all 16. The test failed on it, since the restored log was still shorter than that when the fourth voter returned.

**Tests.** `TestTwoHistoriesThatReachOneTermAreToldApart` gives both starts the same dice, and was an expected failure. `TestATermsOpeningOutlastsItsEntriesAndTellsLogsApart` has the store's part.

**Cost.** About 100 bytes in each hello, and as much for each remembered term in a checkpoint. The log's format is now 4. A term that was trimmed before the upgrade has no checksums.

| rejected, on paper | why |
| --- | --- |
| A longer leap | An era has a million terms. A leap 16 times as long leaves 1 case in 2,300, and passes for an accepted loss after some 300 full restarts. |
| A checksum of the last committed entry in each hello | The core can read back only to its log's base. The place where the logs parted is usually older. |
| Compare the memberships at one index | It misses a restored history that is still shorter than the way to the change, which is the usual case. |
| Treat a majority that lacks a committed membership as another history | Restored voters that waited and never served would then need an operator too. |
