# Reading the log could stop short

Found by a model's reading of the code. It was never shown on real processes.

**How it showed.** A rebuilt copy of a shard or an audit could miss its last entries, with no error.

**Cause.** `ReadLog` ended at the applied index as last published, which trails the state machine's by up to a batch of entries.

**Fix.** It waits for the entry that it was asked for.

**Test.** `TestReadingTheLogNeverStopsShort`.

**Cost.** None.
