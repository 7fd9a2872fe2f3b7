# Flows were forgotten over a pause

**Found by** independent checks of the clients and of their record, made by models.

**How it showed.** After 20 minutes without a record, `analyze` said "No fault found." of a dead link. After 16 minutes without the cluster, about half of the backlog never reached the links' totals.

**Cause.** A flow is forgotten 15 minutes after its last evidence. A file cannot be asked for its paths again. An agent can, but only 32,768 results a shard wait for that.

**Fix.** `analyze` forgets no flow. The time in which a cluster made no cut does not age a live flow.

**Tests.** `TestARecordedFlowCanOutlastAPause` and `TestABacklogCountsAfterALongOutageOfTheCluster`. The 18-minute run with real agents was not repeated.

**Cost.** `analyze` holds every flow of its files until it ends.

**Left.** An agent that is cut off for over 15 minutes from a running cluster still loses part of a large backlog from the totals: `TestABacklogCountsAfterItsAgentWasLongCutOff` is expected to fail.
A cluster forgets imported flows as before.
