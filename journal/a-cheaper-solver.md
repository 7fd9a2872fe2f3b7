# A cheaper solver, with the same outputs

## Problem

On five 4-core nodes at Kestrel load, a step of the solver took 1 to 3.7 s and paced the whole cluster. Its budget is 0.8 core a copy, or 200 ms for a cut of 250 ms.
The goal for the part that runs on one core was 50 ms.

636a9491 was taped for 130 s of `lab gen --size kestrel --faults 60 --gap 1 --hold 90 --warm 60 --decoys 1 --seed 174619524`, and the solver replayed alone.
The tape has 300 trials with 83,000 members, 74,000 gauges and 350,000 steps. Each second brings 324,000 counts, 13,000 drawn flows and 13,000 flows with losses.
That harness became [`lab replay`](../docs/lab.md#lab-replay).

Times are CPU ms for a cut, on one thread. The machine had two to eight times as much work as cores, so one build's times moved by a quarter between runs.
Trust the rows below more than any total: each is set beside passes that did not change.

## What each change gained by itself

| change | before | after |
| --- | --- | --- |
| A finding's counts are summed once a cut, and not once for each harm; a look remembers its scans; gauges are swept once; loads are counted side by side. Measured on an earlier, slower machine. | 2,306, of which 850 serial | 1,535, of which 247 |
| Those sums go in a list by time, and use each member's known meeting with the suspect | 37 | 17 |
| A repair is taken only out of the members whose addresses may meet it | 16 | 2 |
| Members are fetched in a loop that only reads, and their loads noted while they are at hand | 126, for counts and loads | about 105 |
| Blows are weighed side by side, each gauge by one worker | 19 serial | 27, none serial |
| A trial's chart holds addresses once, and places as 16 bytes with no pointers; looks reuse more memory | 839 MB/s of garbage, 1,936 MB live | 616 MB/s, 1,490 MB |
| An index does not match again the address that a selector is listed under | 66, to ask what explains a flow | about 40 |
| Tidying drops the spent steps, and builds no map anew | 420 once a minute | 270, when 150,000 steps went |

The live memory includes 220 MB of tape.

A run on real nodes, with a wider network and repairs, showed four costs that the tape lacked. These are its CPU seconds in 25 s. What is left of them was not measured.

| cost | was | change |
| --- | --- | --- |
| Dating a harm searched each flow for each past repair, at each moment of its past | 7.3 | A member remembers which repairs it crosses. |
| New aliases walked all steps | 0.6, in lumps | Only the steps of changed addresses are walked. |
| Alarms were sorted whole, at 150 bytes each, by a stable sort | 0.6, serial | Small keys are sorted. |
| The list of suffering links walked all steps | 0.3 to 0.7 | It starts from the gauges that have risen. |

Each commit gave the tape's directives and answers byte for byte, on 32 to 160 cuts. The last also matched the old solver on 962 cuts of two small networks, with 24 faults and their repairs.

## What stands in the way

**The goals are missed.** With every look, a cut still takes 750 to 900 ms, of which 120 to 140 are serial. Decoding adds 27, aliases 45 and the collector about 75.

- Looks are 450 to 550 of that, and their profile is flat: no function has a twentieth. Only [a budget](a-budget-for-looks.md) cuts them.
- The rest waits for memory. A miss cost about 140 ns here, and a count needs seven: the map, member, flow, arms, arm, slots and loads. Fewer counts would help more than any layout.
- The serial part is many small things: the planner's centre 25, gauges 20, loads 14, and about 11 each for identity, opening trials, incidents and verdicts.

## Tried, or weighed and left

- **Atomic adds for loads.** Each is a fence, so the waits for memory no longer overlap. Plain adds on one core take 13 ms.
- **Keeping loads pending for several cuts.** It would save 11 ms with cuts of 250 ms, and nothing with the longer steps of a cluster. Readers and snapshots would have to agree on what is pending.
- **The centre beside the solver.** The solver reads its agents and, each second, its limits. Only 13 ms on average could overlap, and none in steps of a second or more. Last step's limits would free it all, but deal every fleet's dice again.
- **Caching what explains a member.** Findings change several times a second, and most members are looked at less often.
- **One map of agents for each look.** It saved nothing that could be measured, and crashed the tests that build a view by hand.

## Wrong guesses

- That dense ids would be the main gain. The maps keyed by steps take about 30 ms a cut; most of that is the miss, which an id has too.
- That a tape of 130 s showed the steady state. It had no repairs, and the largest cost on real nodes grew with their number.
