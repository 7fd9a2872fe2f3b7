# Each stalled reader held its own copy of a list

**Found by** a model's reading of the code, and shown on a node in a test.

**How it showed.** 20 readers that stopped reading a list of 16 MiB held 20 copies. A list may have 128 MiB, and a reader nine minutes for it.

**Cause.** Each request unpacked the list for itself.

**Fix.** Readers share one copy, which goes when the last of them does.

**Test.** `TestStalledReadersShareOneCopyOfAList`.

**Cost.** Readers of lists wait for one another's unpacking.
