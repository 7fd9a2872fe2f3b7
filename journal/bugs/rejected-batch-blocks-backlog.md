# A rejected batch on a full disk blocked the backlog

**Found by** an independent check of the clients, made by a model.

**How it showed.** In 3 runs of 13, all 79 spooled batches still waited 45 s after the cluster came back. The disk was full, and one batch was of a kind that the cluster refuses for good.

**Cause.** The batch could not be copied to `rejected/`, so it went back to the head of its queue. A queue that has just failed sends one batch at a time.

**Fix.** It goes to the back, and stays in the spool until it can be set aside. Two more faults lay on that path: each try left an empty file, and an agent did not learn of a clash of identity until the copy succeeded.

**Test.** `TestARejectedBatchThatCannotBeSetAsideIsKeptAndBlocksNothing`.

**Cost.** None known.
