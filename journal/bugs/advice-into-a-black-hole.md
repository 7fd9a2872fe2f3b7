# An egress was advised for prefixes that it never reached

**Found by** a tester.

**How it showed.** A provider had black-holed some prefixes since before the agents started. `affected` advised moving them there, with no loss.

**Cause.** A flow that was never answered gives no counts, as it may only have met a filter. With no counts, the prefix was judged by its neighbours.

**Fix.** If an egress has probed a prefix and nothing got through, its basis is `unknown`, which is true of both a filter and a hole. Flows that the agent has given up count too, while they are on the map.

**Test.** `TestNoNeighbourSpeaksForAPrefixThatAnEgressNeverReached`.

**Cost.** No move is advised for a prefix whose hosts never answer that egress.
