# A full node confirmed a revoked admin's recovery

**Found by** a tester (model-run) on real processes.

**How it showed.** A node whose disk had been full since before a revocation answered that admin's `POST /v1/recover` with 200, and logged that it had obeyed.

**Cause.** A recovery needs no quorum, so the node checks the caller by its own disk, and the other voters check before they follow. In a cluster that serves, the order ends at once and changes nothing, so only the first check was made.

**Fix.** If there was nothing to recover, the node confirms only after a linearizable read as the caller. A node that takes no entries cannot make one, so it refuses every caller.

**Test.** `TestANodeThatHadNoRoomForARevocationConfirmsNoRecovery`.
