# A write that the history's disk lost was served, and copied

**Found by** a tester (a model), on real processes.

**How it showed.** One page of `HISTORY` kept its earlier bytes. That node's series were too low, `audit` passed, and replaced nodes copied the error.

**Cause.** A checksum covers only its own chunk, and the earlier chunk's was sound.

**Fix.** A period's rows must add up to its summary. The scrub, `audit` and every copy check that. A start checks the newest 64 MiB before it serves.

**Test.** `TestALostWriteIsNeitherServedNorCopied`.

**Cost.** Those checks decode the rows.

**Left.** A read does not add up whole periods. If a running node reads such a page back, it serves it until the scrub gets there, at one period a second.
