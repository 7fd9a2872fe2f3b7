# A filter on the probe port paged as total loss for good

**Found by** a tester (model-run), on Linux routers.

**How it showed.** A router began to drop TCP port 33434 alone. Agents moved to port 443 after a minute and lost nothing there, but the critical verdict was still open after 400 s.

**Cause.** The old port's flows were kept, and pinned as the verdict's witnesses.

**Fix** (`agent/filtered.go`). When a target has been silent on port 33434 for a minute, or has moved on from that port or from ping, twelve pairs of fresh flows are sent. If none of the old method is answered and ten of the controls are, the old flows end, and their pins are refused.
The control for TCP is always port 443, at the last router if the host ignores it, so a filter on all TCP stays a fault.

**Considered, not built.** Ending the old flows as soon as another method works. A dead member of a bundle would then lose its only witnesses.

Three pairs then do for each further target.

**Tried.** At first the test waited for the search to find another method. But each dead sibling that a trial orders puts the search off by a minute, and most flows were still there after 250 s. In virtual time the verdict now clears 105 s after the filter begins.

On Linux one target in 48 then still kept its dead flows. Its search had started again while a trace on port 443 was running, and took that trace's answer for port 33434's. A search now settles on the method that was answered.

**Tests.** `TestOnlyAFilterOnTheProbePortEndsPinnedFlows` and `TestEveryTargetBehindAFilterEndsOnPort443`.

**Cost.** Up to 24 probes for each such target, and 6 every two minutes for one that is really dead. The loss is still reported for 70 to 100 s.

## Not waiting a minute

If half of an agent's targets fall silent together, one of them is now tested after 3 s. Once a filter is known, so is every target that has been silent for 3 s.
With the real engine, three sites and 20 seeds, the verdict lasted 91 to 124 s before, and one never ended. It now lasts 31 to 66 s, and all end.

**Test.** `TestTheVerdictOnAFilterOfTheProbePortEndsSoon`. **Cost.** Six more probes in a total outage.

## The verdict that never ended

On 60 more seeds, three were still `unproven` after three minutes. A first guess was that large witnesses found no large stand-ins. Printing the groups showed two other causes.

In two, the first agent to reach port 443 filled the group with its new flows. The search for witnesses then stopped, though a proof needs a second agent.
It now goes on for the other agents' ends, and their flows get room (`loneAgent` in `solve/incident`). Those two then ended in 62 and 64 s.

**Test.** `TestTheFirstAgentWithNewFlowsDoesNotEndTheSearchForWitnesses`: 20 of 20 seeds stayed open before, and none now.

**Still open.** In the third, seed 58, each of four groups needed a sample of new flows, and two had only three or four after three minutes. Why they came so slowly was not found. And there is the first verdict: `TestKnownAFilterOnTheProbePortGetsAVerdictAtFirst`. Holding losses back until the test has ended would delay every true outage by as long, so it was not built.
