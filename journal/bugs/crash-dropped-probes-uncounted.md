# What a shard's crash dropped was not counted as unplaced

**Found by** an outside reader: the manual promised that no link lacks more than `results_unplaced`, and also said that a panic drops a batch.

**Fix.** A shard notes the batch and the waiting results that it has in hand. A salvage counts them as unplaced, with the result that was being counted, and asks the agent for its paths if the batch had traces.

**Test.** `TestWhatACrashDropsIsUnplaced`.

**Cost.** A result that was placed just before the panic is unplaced too.
