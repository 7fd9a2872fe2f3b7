# Flows were forgotten over a pause

**Found by** independent checks of the clients and of their record, made by models.

**How it showed.** After 20 minutes without a record, `analyze` said "No fault found." of a dead link. After 16 minutes without the cluster, about half of the backlog never reached the links' totals.

**Cause.** A flow is forgotten 15 minutes after its last evidence. A file cannot be asked for its paths again. An agent can, but only 32,768 results a shard wait for that.

**Fix.** `analyze` forgets no flow. The time in which a cluster made no cut does not age a live flow.

**Tests.** `TestARecordedFlowCanOutlastAPause` and `TestABacklogCountsAfterALongOutageOfTheCluster`. The 18-minute run with real agents was not repeated.

**Cost.** `analyze` holds every flow of its files until it ends.

## An agent that was cut off from a running cluster

**How it showed.** After 20 minutes, a link counted half of a backlog of 65,536 probes. An independent check (model-run) also lost a slow backlog whose flow had been retired, since fresh batches overtake it.

**Cause.** The same. Asking the agent again cannot help with the flows of an earlier start, or retired ones.

**Fix.** A flow that leaves the map while its agent is silent or late, or has batches missing, is shelved: its tuple and hops, with no ids. The next use of its ref puts it back.
Keeping such flows on the map was rejected: a dead fleet's would stay in every look-up and plan, at about 1.1 KB each.

**Tests.** `TestABacklogCountsAfterItsAgentWasLongCutOff`, `TestASlowBacklogCountsAfterItsFlowWasRetired`, `TestABacklogThatIsHeldBackCountsAfterItsFlowWasRetired` and `TestNothingIsKeptForAnAgentThatIsBackOrLongGone`.

**Cost.** An estimated 300 bytes for each flow of a dead agent, for a day, in memory and in snapshots.

**Left.** After a day, or past 262,144 flows in a shard, results wait for their flows as before. Replies on a way back count there only once the far agent has traced it again. A cluster forgets imported flows as before.
