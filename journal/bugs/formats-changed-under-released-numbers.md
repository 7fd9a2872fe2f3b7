# An upgrade from b632c0dd threw away every site shard

**Found by** reading the register of formats, and by a tester on a running cluster, in code that had not been released.

**How it showed.** Each shard failed to read its snapshot and started afresh, without links' totals. With no checkpoint, a named verdict vanished and reads were `healthy` for seconds.

**Cause.** Eight formats were changed in place. The test that guards them allows that until a version is marked as released, and nobody had marked these.

**Fix.** They are marked, and each has a new number. The old snapshots and reports are read by their own layouts. Two rules that had come since, for clock offsets and closings, no longer apply to that release's entries.

**Test.** `TestTheNewestFormatsOpen` and `TestReleasedBatchesDecodeAndKeepTheirBytes`, on files that b632c0dd wrote.

**Cost.** The upgrade is a handover, like those before it.
