# Which look goes first

## Problem

At Kestrel size [the budget for looks](a-budget-for-looks.md) cost a name about 3 s. A log of every look on the tape of [cheaper looks](cheaper-looks.md) showed why. All rests were stretched 2.5 to 3 times.
A young trial of harm on a way out was looked at every 1.4 s, and a new alarm first after 1.5 s. One true fault waited 5 s for its second look, which named it. A third of the budget went to old trials whose harm already had a verdict.

On real nodes the budget also fed a circle. A crowded solver took longer steps, which earned more looks, and cuts drifted from 0.5 s apart to 3 s.

## What a look is worth

These are the tape's 25 s. Progress is a name or a move for a trial that leans to a way out, and a first leaning for the others.

| trial, by seconds since it opened | trial-seconds | progress a second | a look's cost, in members |
| --- | --- | --- | --- |
| leaning, to 4 | 107 | 0.30 | 860 |
| 4 to 10 | 201 | 0.16 | 1,150 |
| 10 to 20 | 302 | 0.13 | 1,380 |
| older | 579 | 0.02 | 1,430 |
| harm with no direction, to 10 | 835 | 0.03 | 700 |
| older | 247 | 0.016 | 1,200 |
| a new alarm, until its first probes are weighed | 749 | 0.05 | 80 |
| no harm in those | 1,555 | under 0.001 | 200 |

A rest delays progress by half its length, and the budget fixes the sum of costs over rests. The sum of delays is then least if each rest goes as the root of cost over progress. That is the rule now, with these rates, rounded.

Three more changes go with it:

- **The budget is 80,000,** from 60,000. Looks are 1.7 times cheaper, so they still take less CPU than before.
- **A step may use 0.75 s of it,** and what a long step leaves is not kept. Verdicts' trials and evicted ones are still looked at on credit.
- **A host that answers again is not proved dead by its silence.** See below.

A fleet within its budget has every look, as before. No look was refused in the short tests of `internal/solve` and its scripts, or in the storm of `test/accuracy`.

## Results

`lab gen --size medium --faults 17 --gap 1 --hold 90 --warm 45 --decoys 1 --quirks shared-limit=0.9`, with seeds 552001 to 552014, in virtual time to second 110. The 180 faults that began by second 90 count.
Both budgets were cut to a quarter, which stretches rests about as much as Kestrel size does. **Nothing was run with agents at Kestrel size.**

| | named | in 5 s | in 10 s | in 15 s | rest before the look that named, s | false blames | vague | second ids |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the old rests, 15,000 | 132 | 17 | 76 | 105 | 1.37 | 2 | 7 | 0 |
| the new, 20,000 | 142 | 34 | 95 | 108 | 1.01 | 2 | 8 | 8 |

Of the 129 faults that both named, 81 were named sooner and 48 later. The median gain is 1.0 s, and the mean 0.6 ± 0.6. The ranking and the larger budget were not run apart.
The cap on a step does not bite in steps of 250 ms, so only a unit test has tried it.

**Second ids rose from none to 8.** None was traced to a look that came late, and none is mended here, since a change to identity would bite in fleets of every size.

| second ids | what the verdicts show |
| --- | --- |
| 3 | Two findings of one link beside a silent router, by different addresses. Two of these were run with no budget at all, and had a second id there too. |
| 1 | Two findings among a router's parallel links. The old rests named neither. |
| 1 | Another fault's finding took over an `undetermined` verdict, and its own harm got a new id. The old rests never named that fault. |
| 2 | An `undetermined` verdict listed a fault that another verdict had too. |
| 1 | The false name of the next section. |

So prompt looks seem to reach findings that slow ones missed, and identity does not join them all. Three networks with no budget named 25 faults, against 29 with either, so chance moves these counts a good deal.

## A false blame that this showed

Five of these runs and of the next section's named a well host as dead, under either ranking. Each host gives two replies a second, and the first traces took them all. A trial lost 80 probes in 3 s, and agents then left the host alone.
Its next probes were answered. The trial left those out of its counts as a calm, but measured the silence up to them, and 15 s of silence stands in for the test of dose. The silence now ends where the counts do.
Two of the five were run again, and neither names the host. All the false all-clears, 2 with the old rests and 5 with the new, were these verdicts ending. Twelve of the 14 new runs were made before this fix.

## Tried, or weighed and left

- **The same rule with guessed rates,** at 15,000, gained nothing on 103 faults: 29 sooner and 31 later. It spent too much on harm with no direction, and took an alarm's first look for its only urgent one. That look comes before any count.
- **Looking sooner at alarms that show no harm.** Nearly all end at their second look. Ending sooner would only open more of them, and each draws flows from the site shards.
- **Doubling the budget.** On a real node looks took 0.65 cores at 60,000. By estimate, twice that would add 0.35 s to a trip, which costs a name as much as the shorter rests gain.
