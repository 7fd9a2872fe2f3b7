# `audit` failed on a sound node that was short of disk

**Found by** an independent check (model-run), on real processes.

**How it showed.** 4 of 531 audits exited 1, as their entries had been trimmed.

**Cause.** An audit holds the log, but a short disk is trimmed regardless, and must be.

**Fix.** The audit starts again from what is left, which is a few seconds of log. It gives up after 10 tries.

**Test.** `TestAnAuditOutlivesTheTrimmingOfItsLog`, and the check's script.

**Cost.** A node that cannot replay its log between two trims, 5 s apart, still fails its audit.
