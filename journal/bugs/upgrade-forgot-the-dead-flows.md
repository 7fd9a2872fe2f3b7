# An upgrade forgot which flows were dead

**Found by** a tester (model-run), on real processes.

**How it showed.** Release 14f837d named a link that dropped everything on 30% of its flows. Nodes and agents were upgraded together, and within a minute the verdict was `cleared`, with the fault still on. A wholly dead link lost its name.

**Cause.** Agents that restart keep only flows that work, so a verdict must [ask for its dead ones](restart-hid-the-dead-flows.md). It did not know them, in two ways:

1. The checkpoint held its trial, but 14f837d did not save `Missed` or `Probed`.
2. The checkpoint was older than the verdict, which was then inherited with no trial. Its vigil drew any flows across the link.

**Fix.** For the first, `Restore` works both fields out from the member's slots (`recount.go`).
For the second, the vigil makes members of the dead flows in the verdict's evidence (`recall.go`). They have ids of no shard, so every desk looks for their tuples.
They are probed first, and it watches for up to 45 s for them to come back before it judges without them. No stored structure changed.

**Wrong turns.** The first cause seemed to be the only one, until 1 real run in 4 still cleared. Reviving the listed flows then only put the false clear off: a dead flow has no steady probes, and the vigil's own went to flows that it had already heard.

**Tests.** `TestFlowsThatWereSavedDeadByAnEarlierReleaseAreRevived` and `TestAnInheritedVerdictOnSomeDeadFlowsOutlastsARestartOfTheAgents`.
On 7 seeds of the second, a verdict with no listed flows, which is treated as all were before, cleared 10 s after the restart. With them it lasted until the repair on all 7.

**Cost.** Such an inherited verdict clears 25 s after its repair, since its flows' late return looks like a burst. If a listed flow cannot be revived, it clears no sooner than 45 s after probing resumes.

**Left.** An inherited verdict that lists no dead IPv4 flow is still cleared: `TestKnownAnInheritedVerdictThatListsNoDeadFlowIsClearedOnceAgentsRestart`.
The evidence does not give an IPv6 flow's label. Agents that restart as an earlier release revive nothing, which only the wait puts off.

One of 4 real upgrades with both fixes still ended in a false clear, 12 s after the name had come back. The other 3 lasted until the repair. The cause was not traced, and 35 virtual days with a restart did not show it: `TestKnownALinkThatDropsSomeFlowsMayBeClearedSoonAfterAgentsRestart`.
A lead: the vigil lost its revived flows to flows that work, and a trial's own probes may be shared out likewise.
