# An imported probe made an unwatched link fresh

**Found by** an independent check (model-run). Beside a live fleet, importing one probe turned a link's `stale` into an all clear.

**Cause.** Sites' freshness leaves out imports where there is a fleet. A link's did not.

**Fix.** Where any site has agents, only their probes watch a link. **Test.** `TestAnImportWatchesALinkOnlyWhereThereIsNoFleet`.

**Cost.** Beside a fleet, a read of a link that only imports cross is refused as `stale`.
