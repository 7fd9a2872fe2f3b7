# A full disk kept an agent idle, and its lost batches were logged as spooled

**Found by** an outside tester, at 7273763c.

**How it showed.** After an outage an agent with a full disk sent no probe until its whole backlog had gone. One that was stopped exited 0, and called 10 lost batches spooled.

**Cause.** Probing pauses while over 8 batches are only in memory, and those were last in the backlog. Their loss was joined to the harmless error for undelivered batches, which the command drops.

**Fix.** They lead the backlog. The harmless error is returned only alone, and the log counts only what the spool holds.

**Test.** `TestBatchesThatTheDiskRefusedLeadTheBacklog`, `TestBatchesThatTheDiskRefusedAreNotCalledSpooled`.

**Cost.** An agent that loses batches as it stops exits 1.
