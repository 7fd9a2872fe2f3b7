# A checkpoint's shards were newer than its state

**Found by** a model's check of the core. After damage and `--force-alone`, a ready node acknowledged batches and never counted them.

**Cause.** Shards are fetched after the state is copied, and the log was needed to bring the state up to them. With that log lost, the shards
skipped new entries under the same indexes, and owed reports that they would never make.

**Fix.** A checkpoint now holds those entries, and is filed under the last. One of 14f837d is put right by the upgrade's handover.
For any other cause, a copy that is idle and lacks what it owes says so, and all shards hand over.

**Tests.** `TestANodeWhoseLogIsLostCountsOnFromItsCheckpoint`, `TestACheckpointNeedsNoLog`, `TestACopyThatLacksWhatItOwesHasAllGoOnFromTheirCounts`.

A real lone node resumed within a second after damage at 48 places, and from 6 copies made while it ran.

**Cost.** A node holds all of a checkpoint's shards in memory before it writes them (840 MB at Kestrel's size), with what was logged during the fetch, and the file grows by that. Neither was measured at that size.

**Wrong first try.** The entries were read back from the log, so no checkpoint could be saved past rot, which is what mends rot. They are now kept in memory as they are applied.

**Rejected.** A handover alone would have been free, but leaves results in the link totals that the state has lost, and doubles them if they are salvaged.

**Since tested** at 50 places each: `TestALoneNodeCountsOnAfterDamageAnywhere`, `TestARecoveredMajorityCountsOnAfterDamageAnywhere`, `TestABackupOfARunningNodeCountsOn`.
