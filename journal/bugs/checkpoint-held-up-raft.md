# Copying the state for a checkpoint held up Raft

**Found by** a model's reading of the code. It was not shown on real processes.

**How it would show.** With many imported records or agents' names the copy takes seconds. A leader would send no heartbeat meanwhile.

**Cause.** The state was copied under the lock of the book of shards. The leader takes that lock, inside Raft's, to admit each report.

**Fix.** Only the book is copied under it.

**Test.** `TestTheStateIsCopiedBeforeTheBookIsBorrowed`.

**Cost.** None. Acknowledgements still wait for the copy.
