# One agent named a way back, or took a name away

**Problem.** One of four agents on a link was given a network of its own, so that its lies fitted together. On 40 seeds it got a healthy way back named 11 times, and took a true name away 8 times.

**Causes.**

- A way back needed three flows and three prefixes, and all could be one agent's.
- An agent that sees no harm is outvoted only if two sites see it. That was counted on the trial's panel, which was often all one site's. The liar's flows lay outside it, and cleared the true link.

| change | way back named | name taken away |
| --- | --- | --- |
| None | 11 | 8 |
| Each trial's way back needs a second agent; the vote is among all flows across the named place | 0 | 4 |

The first rule was then moved from the trial to the verdict. Where each site has one agent, each trial may see only one of those that suffer. It has been run since on four seeds, three of which had shown the bug.

**Cost.** A true fault on a way back that only one agent's replies take is `undetermined`. No probe tells it from that agent lying, so this half is done in the second way.

**Still open.** In the four seeds that are left, the liar reports a hundred times its probes, and hides the fault only from its 30th second. The name turns `undetermined`, and in three comes back.
A second vote on the last 5 s of probes was tried. It left the one seed that still showed the bug on that build as it was, so it was taken out.

The rule that reads one agent apart when another drowns it (`outshouted`) was not measured again.
