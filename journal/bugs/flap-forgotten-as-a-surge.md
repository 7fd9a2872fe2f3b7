# A flapping link's outages were forgotten as surges

**Found by** `TestNoVerdictEndsBeforeItsFault` and `TestRegularBurstsClearWithin32Seconds`, which failed once the rule that forgets a past surge was merged.

**How it showed.** A link that went down for seconds at a time had no verdict for about a minute, or cleared late.

**Cause.** Each pause made the outage before it look like a limit that had filled for a moment. Its probes were forgotten, and the trial began again.
The rule spared only outages with much evidence, and light bursts.

**Fix.** Nothing is forgotten if a slot of ten probes or more lost them all, or if the loss recurs.

**Tried and failed.** Either condition alone. So did asking for steady loss after the surge, or for a surge under 50%.

**Cost.** A policer that fills again and again is left to the dose test, as it was before that rule. `TestHealthyPlacesBesideAFault` passes, and no fresh seeds were run.
