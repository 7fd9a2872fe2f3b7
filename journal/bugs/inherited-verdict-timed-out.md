# An inherited verdict went after an hour while its fault lasted

**Found by** an independent check of the operator's tools (model-run).

**How it showed.** After an upgrade from c4e8eda, a link that was still slow or dead ended as `unconfirmed` after an hour.

**Cause.** The solver told the ledger only of repairs, so the hour ran even while its vigil saw the harm.

**Fix.** The solver dates a verdict on loss anew every minute, which starts the hour again.

**Tests.** `TestAnInheritedVerdictLastsWhileItsHarmIsSeen`, `TestAnInheritedLossIsMeasuredOnlyWhileItLasts`. No real upgrade was run.

**Undone.** A delay was kept too, for up to a day, while most traces showed its link adding three quarters of it. A long link looks the same.
An independent check repaired one during a real upgrade, and its verdict stayed critical and was measured anew each minute (`TestALongLinkIsNotTakenForAnInheritedDelay`).
So a delay still goes after an hour, uncleared: `TestKnownAnInheritedDelayIsNotMeasuredWhileItLasts`.

**Tried and failed.** A dead link was to be kept while flows end at its near router. In virtual time the shards held no such flow after 200 s, and saw none after 1,500 s: agents do not report flows that never answer.
It still goes after an hour: `TestKnownAnInheritedDeadLinkGoesWhileItIsDead`. The verdict also stays `undetermined`, since nothing proves its place again.
