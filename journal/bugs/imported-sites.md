# One Atlas file made an idle log grow 70 times as fast

**Found by** a model's stress test.

**Cause.** Each probe is a site. Every report listed every site, and the map never forgot one.

**Fix.** A report in the log lists only the sites that the cut says are lagging. The map frees a site a day after its last evidence, once nothing of it is left.

**Tests.** `TestImportedSitesAddNothingToAnIdleLog`, `TestSitesThatHaveLeftTheMapAreForgotten`.
The script now shows 7.6 KB a second after the import, and 7.4 before.

**Cost.** None. Sites with evidence from the last 15 minutes are still listed in each answer until that has passed.
