# After a restart, nothing probed an open verdict's dead flows

**Found by** a tester (model-run), on real processes. [A first fix](dead-branch-after-restart.md) was [undone](firewall-taken-for-a-dead-branch.md).

**How it showed.** Once agents restarted, a dead branch's verdict ended as `unconfirmed` after 10 minutes. One on flows that end at a router outlasted the repair.
Trying the fix showed a third way: a link that dropped everything on half of its flows was `cleared` 30 s after the restart, on 3 seeds of 3.

**Cause.** An agent that starts keeps only flows that work. Those avoid the fault.

**Fix** (`revive.go` in the solver, the desk and the agent). An open verdict asks for its own dead flows again, by their ports. The agent makes each as it makes a sibling.
If its trace stops short on its old path, the verdict's trial gives it that path, which it would have kept with no restart.
These very ports once got through, which a firewall's never did. And a flow that has not been answered reaches no gauge and no other trial, so it opens no page.

**Test.** The days with restarts in `TestFlowsThatEndInABlackHole`. Four fail without the fix.
18 more days were read on 3 seeds each: with a firewall on the link or beside it, a drain, a rehash, a repair during the restart, and a fault that moves on. None named a healthy place, and none outlasted a repair that flows crossed.

On real processes, with agents and then all nodes restarted, the name came back about 20 s after the last agent, and cleared 7 s after the repair. Agents of 14f837d worked as before.

**Cost.** The name often widens to a segment with the next link about 45 s after the restart. The likely cause is that the agent knows no hop past the dead link, and cannot ask there.
Plans gain an order. It travels under a ref that no flow has, so agents of earlier releases skip it, and behave as before.

**Left.**

- A branch that dies during a restart has no verdict to ask for its flows.
- An order names a living flow to the same target. If the dead link is the only way there, the agent has none: `TestKnownADeadOnlyWayGoesAfterARestart`.
- A verdict inherited from c4e8eda has no members with paths to lend, and was not tried.
