# Hop counts let a firewall pass for its targets, and a host for a firewall

**Found by** testers (model-run), on Linux routers.

| how it showed | cause |
| --- | --- |
| A router rejected everything, and all read `healthy`. | The way back was shorter than the way out, so its resets had the targets' TTL, and were never challenged. |
| The last router reset one port, or proxied SYNs. Dead hosts behind it read `healthy`. | An echo at the same TTL upheld the answer, though it came from one hop further. |
| The last router reset all TCP to hosts that ignore ping, and all read `healthy`. | That was one sign, and two were needed. |
| A host that ignores ping, with a way back one hop shorter, was never watched. | On a first trace, that one sign counted twice. |
| One closed port after a balancer paged as total loss. | A rival had to enter the firewall by the same address, and most came by another branch. |
| `trace` drew a link from a rejecting branch to the target. | The ping took another branch, and was echoed. |

All six judged from one flow's hop counts, which a branch or a way back can change as well as a firewall can.

**Fix.** Two experiments that hold for a way back of any length.

- `agent/twins.go`. Where the challenge leaves doubt, twelve fresh flows of the same method are sent to the same TTL, with one of each other method. Routers spread those over their branches, and a firewall stops them all. If all stop and another method gets further, one port is closed. A "port unreachable" from the host's own address, as near as the reset, shows the host. One from the last router's address shows a rejecting branch.
- `agent/lookalike.go`. An answer that comes in place of a router's is challenged whatever its TTL. If it is a firewall's with the target's TTL, each flow is judged by its own trace, until the next router answers again.

**Tests.** `TestAFirewallMakesLossWhateverTheWayBack`, `TestOneClosedPortIsGoneRoundAtEveryHop`, `TestAHostIsWatchedWhateverItsWayBack` and `TestASurveyDrawsNoLinkPastABranchThatRejects`.

**Wrong turns.** At first only a flow's own old path counted, so new flows were kept with short paths and answered. And the check for the firewall's end waited behind the retraces that this end causes, which made false loss for a while longer.

**Cost.** Up to 15 more probes in a doubtful challenge, or 39 at a branch, and each up to three times. 16 runs of the tiny benchmark had 34 such tests. A firewall with the target's TTL takes up to 15 s to lose its last flow.

**Left.** A last router whose answers are no nearer than the target's is never challenged. [Fixed since](firewalls-that-passed-a-challenge.md). A host that answers only TCP, from as near as its last router, sends what that router's firewall would.
