# An agent that restarted with no IPv4 route did not say so

**Found by** a review of the known issues (model-run).

**Cause.** An IP version that has never worked is not missed while the other works, and a restart forgot that it had. Targets with no route were never sent to either, so no send failed.

**Fix** (`agent/impairment.go`). The file of flows says which versions have worked. One that has, and whose targets now all lack a route, makes the agent blind.

**Test.** `TestARouteThatWasLostBeforeARestartIsMissed`, over two restarts.

**Cost.** A host that gives up a version's route on purpose is blind until it has no such targets, or its file of flows is removed.
