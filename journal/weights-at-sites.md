# Weights for each site, and searches that settle late

**The problem.** A prefix had one weight, divided evenly among whichever agents watched it. A content network serves a prefix from two or three sites, so a fault on the uplink of a busy site
was shown with a sixth of the traffic in a fleet of six, whatever that site sent. A large list was also dealt without regard to who serves what.

| option | outcome |
| --- | --- |
| A target for each prefix and site | Not built. Every reader of the list takes a prefix to come once, and counts of prefixes would have been counts of lines. |
| A slice of sites on the target | Not built. Targets are compared with `==` to see whether a list has changed. |
| The sites packed in a string on the target | Chosen. It adds 16 bytes to a target that has none. |

The centre gives each agent only its own part: its site's weight over that site's watchers. A change of watchers deals those agents again.
Up to two thirds of an agent's room goes to its site's prefixes. The rest is dealt as before, since placing a fault needs views from other sites. That split was not measured against others.

In `TestImpactIsTheTrafficThatEachSiteSends`, faults on 60%, 72% and 1.7% of the traffic are each shown within a tenth of that. Nothing was measured at 3,000 agents.
One of its six cases later fell to 50%, as other changes altered the probing. Each flow had its right weight, but many of one agent's traces had a hole at the link, and a census counts only flows that show it. That case is now an expected failure.

## A search that settles inside a narrower prefix

Agents do not say which target a flow is for, and the planner went by the longest match. So a /23 that settled on its last host, inside a listed /24, lost all of its weight.
Adding the target to each flow's definition would have changed the batch for a rare case. But a search is deterministic, so the agent's flows already tell: it has settled on its earliest candidate that has flows.
That one rule now places both kinds of weight. The bug is done by a fix, and `TestAPrefixThatSettlesInsideANarrowerOneKeepsItsWeight` was its expected failure.

A wrong guess: we first counted a wide prefix as answering if any address in it did. An older test rightly refused that, since a narrower target's host says nothing of the wider one's search. Only its own last host counts now.
So one that settles on a scattered host inside a narrower prefix keeps its weight, but is still listed as never answering.
No flow tells whether it has, so the entry now says that a host in a narrower prefix answers, and the page no longer says "never". That is the second way of being done.

## Holes in a census

A flow with a hole of up to two hops now counts by the part of the map's ways through that hole which cross the place. A hop that was asked in vain is another router, and counts for nothing. All six cases pass, so that bug is fixed.

## One site shown as 92% of all traffic

We could not repeat this in 144 runs, with loss at the agent or on its uplink, sudden or growing. One cause fits the figure. A gauge reads a run of 13 lost probes as a rate of 12/13, one agent's batch can make such a run on a link that all sites share, and an impact never falls.
Harm that only one site shows now stands for no more than that site's shard sends across the gauge. A test sets up that state.
