# A probe port that was closed during a fault kept its verdict up

**Found by** a tester (model-run), on Linux routers.

**How it showed.** A link was named at 20% loss, and a router before it began to reset port 33434. The verdict went to 100% and outlived the repair. In virtual time it also cleared for up to 44 s in mid-fault.

**Causes.** Moving a target off the port ended only its live flows. Dead ones stayed and pinned ones were made again, so they lost every probe for good.
And each target needed its own challenge, which took over 45 s for 16 targets during a fault. Until then the resets counted as answers.

**Fix** (`agent/closedport.go`). A reset port counts as filtered once another method works, unless port 443 is reset too. One sweep, `endFiltered`, ends every flow of a filtered method.
Once one target has shown the firewall, answers with its TTL are left out for the others, and three pairs of fresh flows settle each. A dead flow's answers from nearer than its host are left out for 15 s.

**Tried.** Ending the flows alone left 16 of 20 open, since a target that had moved on to ping was not covered, nor a pin whose trace was under way.
With a dead link, 4 of 20 then still stuck: failed traces took the search round to the closed port again, or a new search forgot it.

| 20 seeds | open 200 s after the repair | cleared in mid-fault |
| --- | --- | --- |
| 20% loss | 18, now 0 | 8, now 0 |
| dead link | 18, now 1 | 1, now 0 |

On Linux the name now holds, and clears 4 s after the repair.

**Tests.** `TestAVerdictLastsAsLongAsItsFaultThoughTheProbePortIsClosed` and `TestOnlyAFirewallThatPassesPort443EndsPinnedFlows`.

**Cost.** The witnesses are replaced, so clearing takes about 45 s at 20% loss, and up to 97 s. A dead link's verdict is `undetermined` meanwhile. A pin on a host that the agent is no longer assigned is not ended.
