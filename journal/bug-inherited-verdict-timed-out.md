# An inherited verdict went after an hour while its fault lasted

**Found by** an independent check of the operator's tools (model-run).

**How it showed.** After an upgrade from c4e8eda, a link that was still slow or dead ended as `unconfirmed` after an hour.

**Cause.** The solver told the ledger only of repairs, so the hour ran even while its vigil saw the harm.

**Fix.** The solver dates such a verdict anew every minute, which starts the hour again. For a delay, most traces must show the link adding three quarters of it.
A long link that was repaired during the upgrade looks the same, so a delay is kept for a day at most.

**Tests.** `TestAnInheritedVerdictLastsWhileItsHarmIsSeen`, `TestAnInheritedDelayIsMeasuredOnlyWhileItsLinkIsSlow`. No real upgrade was run.

**Tried and failed.** A dead link was to be kept while flows end at its near router. In virtual time the shards held no such flow after 200 s, and saw none after 1,500 s: agents do not report flows that never answer.
It still goes after an hour: `TestKnownAnInheritedDeadLinkGoesWhileItIsDead`. The verdict also stays `undetermined`, since nothing proves its place again.
