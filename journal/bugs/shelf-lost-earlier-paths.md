# A backlog from before a reroute counted on the new path once its flow was shelved

**Found by** reading [the fix for late backlogs](late-backlog-after-reroute.md).

**How it showed.** An agent was cut off for 20 minutes just after a reroute. Its backlog from before the reroute counted on the new links.

**Cause.** The shelf kept only a flow's last path.

**Fix.** It keeps the last 8 earlier ones too, by address, and gives them back as older traces. They must not be marked as remembered, or each would pass for an amendment of the last.

**Tests.** `TestABacklogFromBeforeARerouteCountsOnTheOldPathAfterItsFlowWasShelved` and `TestAShelvedFlowsBacklogCountsOnEachOfItsPaths`.

**Cost.** About 100 bytes for each earlier path of a shelved flow.
