# The scrub passed a node whose checkpoints were gone

Found by a model's independent check of the operator's tools.

**How it showed.** `audit --checksums-only` exited 0, and a restart then found a lone node's trimmed state lost.

**Cause.** A missing file was taken for one that had just been trimmed.

**Fix.** It is damage if the store still lists it, and a new checkpoint replaces it.

**Test.** `TestAScrubReplacesAMissingCheckpoint`.

**Cost.** None.
