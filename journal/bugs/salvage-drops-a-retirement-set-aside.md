# Salvage dropped a retirement in `.aside` files

**Found by** an independent check (model-run) on real processes.

**How it showed.** Damage cut a retirement off the log. After the `.aside` files were moved to `stray-1`, the site was still behind, and nothing was logged.

**Cause.** The stray state starts empty, and refused to retire a site that it had not seen. It had counted none of the site's batches either, so the cluster's would all have passed for later reports.
Damage to a site's last batch in any stray log had the same effect.

**Fix.** A [confirmed](salvage-sets-a-refused-list.md) retirement counts past damage, whether or not the site is known. It also lists the last batch of each start of the site's agents.
So salvage can tell, with no clock, whether the site has reported since. If a site with any retirement past damage stays active, the node logs that.

**Test.** `TestARetirementThatDamageCutOffIsHandedOverFromAStrayFolder`.

**Cost.** About 70 bytes in the entry for each start, up to 10,000 of them. A retirement that an earlier release wrote, or of a site with more starts, is only logged if the site's own entries are lost.
