# Three firewalls passed every challenge

**Found by** testers (model-run), on Linux routers, and kept as expected failures.

**How it showed.** Targets read `healthy` while nothing reached them.

| firewall | cause | fix |
| --- | --- | --- |
| The last router, at the target's own distance | No TTL changed, so nothing was challenged. | `agent/audit.go`. If no reply of the last router is nearer than the target's, the host is pinged every 6 s. Six rounds with no answer, while TCP loses nothing, end the belief. |
| Resets before it looks at the TTL, and drops the rest, before hosts that ignore ping | The agent had never learnt that the host answers datagrams, so their absence said nothing. | Such a host gets a datagram once. When its path stops short it must answer one again. |
| Resets only padded SYNs, at the target's distance | Traces are small, and pass it. | `padStop` in `agent/padwall.go`. On one flow and TTL, a padded probe is answered where a small one meets a router. |

For the last router, a host behind a new filter on all but TCP would look the same, so the target gives no results and the log says so. A listener's answers are never made losses this way.

**Tests.** `TestAFirewallThatPassesAChallengeMakesLoss`: two firewalls on 20 seeds each, with no answer counted after 25 s, and no loss 6 s after the repair. `TestATargetThatMayBeItsLastRouterIsNotWatchedAndSaysSo` also holds that an ordinary host stays watched.

**Wrong turns.** Asking every host that had not echoed sent 409 datagrams on a generated network, mostly to listeners. Asking only those that ignored a challenge's pings sent 21.
Taking the firewall's TTL from a flow's usual one failed 18 seeds of 20, since that follows a change only every 20 s. Checks of padded flows first waited in the queue behind the retraces that their deaths cause, and then fell in step with some flows' own probes and never got a turn.

**Cost.** One ping in 6 s for each such target. At first that ignored its lease, so a large fleet would have passed the cap. A round now waits for 16 leased probes (`TestAuditsAreASmallPartOfATargetsLease`), and is slower to tell on a small lease.

**Left, since no probe tells.** A last router at the target's distance that resets only padded SYNs, and any such firewall before a host that has only ever answered TCP. A silent last router has no known distance, so its targets are not asked.

## The first version made two bugs

A tester (model-run) found both on Linux routers. They were never released.

- A live host that began to reject pings was named with 100% loss, since its own error passed for a forged one. It now counts as the host's answer. A last router that does forge it is believed again: `TestKnownALastRouterThatForgesErrorsAtTheTargetsDistanceIsBelieved`.
- After a site filtered ping and UDP, a dead link got no verdict, since losses were left out too. Dead flows and a verdict's witnesses now give results.

A last router's own refusal of pings also made its targets' resets losses at first. One that passes TCP looks the same, so those targets are now unwatched: `TestALastRouterThatRejectsPingsLeavesItsTargetsUnwatched`.

**Test.** `TestAHostThatFiltersPingsShowsLossOnlyOnceItIsDead`.

**Cost.** Partial loss to such a target still goes unseen, and it reads `stale`. The log can take 10 minutes to say why.
