# One limited router on every path

**Question.** A router that answers 100 probes a second lies on the paths of all 3,000 agents, from a cold start. Is it ever blamed, and is a 3% fault behind it named?
`TestFleetSettlesBelowOneRoutersLimit` has the fleet and the router in virtual time, but no fault.

Each of 240 sites has one link, to that router, and 400,000 prefixes lie behind it. One fault of 90 s is on a link out of the router, and a later one further on.
These are one run each on five nodes, at about 1.65M results a second. Counts were exact, and the router was never blamed.

| behind the router | the link out of it | the link further on |
| --- | --- | --- |
| two diamonds of four branches, in series | named in 6.7 s, as one link in 13.9 s | named in 5.1 s, as one link in 6.3 s |
| the same with 24 agents, in virtual time | 3.2 s and 12.2 s | 4.8 s and 5.8 s |
| the same with 24 agents and no limit | 2.8 s and 10.8 s | 4.5 s and 5.5 s |
| a tree | `undetermined` after 40 s | `undetermined` after 12 s |
| the tree with 24 agents, with or without the limit | `undetermined` after 8.8 s | `undetermined` after 8.5 s |

The tree was my first scenario, and the wrong one. Its flows have no siblings, so [the way back cannot be ruled out](../docs/inference.md), limit or no limit. At full size each verdict's one suspect was the right link.
Why its first verdict took 40 s is not known. Agents lost 4% of their time in that run, and 3% with the diamonds.
