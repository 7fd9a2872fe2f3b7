# A firewall that had always dropped some ports paged for good

**Found by** a tester (model-run), on real processes and on Linux routers with a filter. A calm network got a critical verdict that never ended. Later faults near it were filed under that verdict, with no name and no new page.

**Cause.** The fix in [dead-branch-after-restart](dead-branch-after-restart.md) took flows that had never worked for evidence, if they stopped at a router from which others went on. A filter does just that. Their verdict then marked the router as a dead end for every later trial.

**Fix.** That part is undone, in the agent, the shard and the solver. A flow that never worked is no evidence. Flows that once worked and moved onto a dead branch still get no healthy sibling named.

**Considered, not built.** Such flows could count only at a router with an open verdict, or with a mapped branch that no flow takes. But a filter beside a drained branch would still page for good, and a filter would hold any real verdict at its router open. A cure needs to know that these very ports once got through.

**Test.** `TestAFirewallThatAlwaysDroppedSomeFlows`.

**Cost.** Once agents restart, a dead branch's verdict says that nothing probes it, and ends as unconfirmed after 10 minutes. A verdict on flows that end at a router does so even if the branch is repaired. A branch that dies during a restart gets no verdict. The first two were [mended later](restart-hid-the-dead-flows.md).
