# Salvage from a history whose time was ahead throttled its agents

**Found by** an independent check (model-run) of recoveries under wrong clocks.

**How it showed.** Cluster time had followed a clock that was 48 h fast. After a recovery put it right and the old log was salvaged, each batch that added a flow got 429, and reads went stale.

**Cause.** A salvaged batch keeps the time at which the other history received it. Its agent's allowance was charged nothing, but as of that time, so it was not whole again for 48 h.

**Fix.** A batch that adds nothing leaves the allowance alone. Entries of earlier releases apply as they did.

**Test.** `TestASalvagedBatchFromTheFutureUsesNoAllowance`. **Cost.** None known.
