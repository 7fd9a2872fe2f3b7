# The verdict on a firewall outlasted its removal

**Found** on the emulator, while fixing [another bug](firewall-resets-all-tcp.md). A firewall in transit that rejects everything had it too, in 4 runs of 4.

**How it showed.** Two minutes after the rule was removed, the verdict still said that no traffic crosses the place.

**Causes.** Each made the host's answers look like a new way back, and so the repair like a drain.

| cause | fix, in `agent/challenge.go` |
| --- | --- |
| Until they were challenged, the firewall's quick resets became the flows' usual round trips. | A refusal from nearer than the host shortens no round trip until it has passed its challenge. |
| A retrace that did not ask the last router took its resets for a shorter branch. | A firewall that is known to be that router gets no such doubt. |
| A trace that could not vouch for its answer still reported the shorter way back. | It reports the distance that was last vouched for, if a ping was answered. |

**Test.** `TestTheVerdictOnAFirewallLastsAsLongAsItResets` covers the first two. The third showed only among rationed routers: 4 of 4 stayed open, and now 0 of 20.

**Cost.** A route that does get shorter shows its quicker round trips after the challenge, not at once. A firewall at just its hosts' distance is not covered.
