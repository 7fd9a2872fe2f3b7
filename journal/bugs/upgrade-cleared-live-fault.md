# An upgrade cleared a link that was still dead or slow

**Found by** an independent check of the operator's tools, made by a model.

**How it showed.** Two minutes after the upgrade from c4e8eda, the verdict was `cleared`, and its page resolved as repaired.

**Cause.** An inherited verdict cleared once its link had been probed for two minutes and not named again, whatever came back.
A new engine cannot name such faults: a dead link's flows have never answered it, and a slow link's round trips are all that it knows.

**Fix.** The solver keeps a [vigil](cleared-without-proof.md) on each link of an inherited verdict, or on the ends that suffered, and only that clears it.
A slow flow is well once its round trip has fallen by the delay, or to that of the router before the link.

**Limit.** A delay that was repaired before the new engine saw it may never be proved gone, since a long link looks the same.
A verdict with no proof goes, uncleared, after an hour in which the fleet reported, or after 10 minutes if nothing crosses its links and they were not dead. One whose harm is seen [now stays](inherited-verdict-timed-out.md).

**Tests.** `TestAnInheritedVerdictClearsOnlyWithItsFault`, `TestAnInheritedVerdictWithNoProofGoesUncleared`.
`TestOpenVerdictsOutliveTheirEngine` had asked for the bug, and now asks that probing alone clears nothing.
