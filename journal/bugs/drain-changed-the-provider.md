# A drain changed a verdict's provider

**Found by** a tester (model-run), with an AS list as BGP gives it and a webhook.

**How it showed.** Within 5 s of a drain, `asns` lost the true provider or gained an innocent one, and the webhook said to call that.

**Cause.** Networks were worked out at every cut from the paths that flows took then. A drained router is on none, so it fell to whoever numbered its address.
A drain of the links past it, a new AS list and an upgrade that loses the map did the same.

**Fix.** `owner.Kept` holds each verdict's networks, in the hub's snapshot. They change only with its place, with the list's entries for that place,
or when the map shows more than it did. A new generation takes them from the committed verdicts.
A place that no path has shown since the list was set has its networks by the list alone, marked as unsure.

**Rejected.** Freezing them once the verdict is `drained`: the map loses the router some seconds before that.
Keeping every address that was ever traced: that grows without bound, and misses a drain one hop further on.

**Tests.** `TestADrainDoesNotChangeAVerdictsProvider`, `TestAVerdictKeepsItsNetworksUntilMoreIsKnown`.

**Cost.** A checkpoint lists the traced addresses. A guess at a router's owner is no longer replaced by another guess while its verdict is listed.
A `refuted` verdict's `last_named.asns` are worked out anew after an upgrade.
