# Three firewalls passed every challenge

**Found by** testers (model-run), on Linux routers, and kept as expected failures.

**How it showed.** Targets read `healthy` while nothing reached them.

| firewall | cause | fix |
| --- | --- | --- |
| The last router, at the target's own distance | No TTL changed, so nothing was challenged. | `agent/audit.go`. If no reply of the last router is nearer than the target's, the host is pinged every 6 s. Six rounds with no answer, while TCP loses nothing, end the belief. |
| Resets before it looks at the TTL, and drops the rest, before hosts that ignore ping | The agent had never learnt that the host answers datagrams, so their absence said nothing. | Such a host gets a datagram once. When its path stops short it must answer one again. |
| Resets only padded SYNs, at the target's distance | Traces are small, and pass it. | `padStop` in `agent/padwall.go`. On one flow and TTL, a padded probe is answered where a small one meets a router. |

If the last router refuses the ping, its resets are losses. If the ping only vanishes, a host with a new filter would look the same, so the target gives no results and the log says so. A listener's answers are never made losses this way.

**Tests.** `TestAFirewallThatPassesAChallengeMakesLoss`: five firewalls on 20 seeds each, with no answer counted after 25 s, and no loss 6 s after the repair. `TestATargetThatMayBeItsLastRouterIsNotWatchedAndSaysSo` also holds that an ordinary host stays watched.

**Wrong turns.** Asking every host that had not echoed sent 409 datagrams on a generated network, mostly to listeners. Asking only those that ignored a challenge's pings sent 21.
Taking the firewall's TTL from a flow's usual one failed 18 seeds of 20, since that follows a change only every 20 s. Checks of padded flows first waited in the queue behind the retraces that their deaths cause, and then fell in step with some flows' own probes and never got a turn.

**Cost.** One ping in 6 s for each such target. At first that ignored its lease, so a large fleet would have passed the cap. A round now waits for 16 leased probes (`TestAuditsAreASmallPartOfATargetsLease`), and is slower to tell on a small lease. A host that seems as near as its last router, which begins to refuse pings and datagrams but passes TCP, shows as lost.

**Left, since no probe tells.** A last router at the target's distance that resets only padded SYNs, and any such firewall before a host that has only ever answered TCP. A silent last router has no known distance, so its targets are not asked.
