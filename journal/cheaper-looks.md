# Cheaper looks, and what stands in the way of trial shards

## Problem

On real nodes, looks at trials took 19 of a solver's CPU seconds in 25, which was its largest cost. They have [a budget](a-budget-for-looks.md), so a cheaper look buys either cores or earlier names.

The tape is that of [dense lanes](dense-lanes.md). It has 255 trials with 66,000 members, and each cut of 250 ms draws 1,500 more. The budget allows 19 looks a cut, at 9 ms each.

## What each change gained by itself

CPU ms a cut, from profiles of 68 cuts. The two builds ran at the same time on two cores each, since the machine's speed moved by a third between runs.

| change | before | after |
| --- | --- | --- |
| Paths share one numbered node for each address. A place or a section is then one word, and a leg has no pointer. | 23 | 9 |
| A rung's pieces are counted over those numbers, and not at all where the answer is known | 13 | 4 |
| A look searches each stretch behind a hole once, by the numbers of addresses | 13 | 1 |
| A rival is tried only at the holes that could hide its kind | 11 | 5 |
| A rival's parts are summed after all flows have joined, and the flows outside the panel only if it is weighed | 4 MB of garbage, 65 MB live | 2 MB, 31 MB |
| A flow's past is summed in a list by time | 2 | 1 |
| **All looks,** with the dense lanes' part | **172** | **100** |
| Later: the load behind holes is summed only up to its cap | 6 | 1 |
| Counts look their member up once, and fetch only the arm that they need | 23 | 17 |
| Losses at rest have an index, and a filter of hashes stands before other scans of hops | 26, serial | 3 |
| Flows that have moved and died are found side by side, and a flow's first answer ends its scan | 8, serial | 2 |

The tape's outputs stayed the same byte for byte, and so did the histories of 26 small runs, one for each of as many classes of fault.

## Tried, or weighed and left

- **One map of agents for each look** again crashed the tests that build a view by hand, for 1 MB of garbage a cut.
- **One chart for all trials.** New aliases come every 10 s, which is as long as a member lasts, so renumbering would double the work that it saves. It would also need a lock.
- **Slots of 32 bytes** would free 35 MB of a solver's 1,300, and none of that is scanned.

## What stands in the way

No function of the solver now has a twentieth of a look. Logarithms and exponentials take an eighth, and must stay to the bit. Most of the rest is the first touch of each member's slots, hops and legs, since a second or more has passed since its last look.
By their sizes and the heap's profile, trials hold about 450 MB: slots 115, charts and paths 140, flows 80, and the rest in members, odds and scratch.

## What stands between this and trial shards

A trial's own state is already apart: looks run side by side, and write nothing but their trial. But plain data in and out is further off than the `court` suggests.

| a trial shard would need | measure |
| --- | --- |
| The map. 37 methods of a look read the gauges or the lanes, anywhere near any member's path. | 1.3 million lanes, fed by every shard's rates. Each trial shard would hold and feed a copy. |
| The load on each lane, which all trials' counts add to, for the test of dose | 82,000 counts a cut. Either each shard takes them all, or the site shards sum them. |
| The verdicts. Ten callbacks search the problems and their witnesses. | About 40 problems. Small, but they change at every cut. |
| To answer the judge, which reads or edits members in 16 functions | Each needs a message, and a trip. |

Looks and counts are 117 ms of a cut's 410, and they already use all of a node's cores. Shards would move that off the node, and add a copy of the map to each node that takes some. **With five full nodes that is a loss,** so it was not built.
It pays once there are nodes to spare, or a storm needs several times the looks. The first step is then to have site shards report the load.
