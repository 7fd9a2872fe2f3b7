# A fault on one site's uplink muted the harm of other sites

**Found by** an independent check of verdicts by a model. It is part of what [an earlier fix](pages-that-stay-wrong.md) left.

**How it showed.** One site's uplink lost 20%, and a way back to three other sites lost 15% from the same moment. Only the first paged, on 12 seeds of 12.

**Cause.** Any harm that began with a named fault could be put down to replies that cross it. But other sites' replies do not pass through a site's first router.

**Fix.** A fault on links out of a first router, which one site's probes alone cross, explains only that site's harm and that of flows between agents. The rule is in filing, so trials give up on an echo as soon as before.
The other harm is still never named as a way back while the fault lasts.

**Figures.** Both page on 11 of those 12 seeds. The last also needed [another fix](fault-waited-as-a-limit.md). With an uplink fault alone, one way or both, pages and verdicts were the same in number in all of 74 runs on six kinds of network.

**Tests.** `TestHarmThatBeginsWithALargerNamedFaultPages`; `TestTheRepliesThatCrossAnUplinkDoNotPage` holds the other side.

**Cost.** If a site's first router does carry other sites' replies, and none of their probes, their echo pages too.

**Rejected, by reasoning.** Telling an echo by its rate needs thousands of probes, and balancers dilute it. Paging every echo in the end would page twice for most long faults.

**Left.** Further out, any site's replies may cross the named link: `TestKnownHarmThatBeginsWithALargerFaultInTransitDoesNotPage`.
