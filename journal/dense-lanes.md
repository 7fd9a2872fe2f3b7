# Dense lanes, and a step in parallel

## Problem

On five 4-core nodes the solver's step took 1.4 to 2.7 s, and over half of it lay outside the trials' looks. Its nodes allocated 400 MB/s, and marked for 1.5 s in every 7.

The tape of [a cheaper solver](a-cheaper-solver.md) had 350,000 steps. This one is of a wider network, in which nine routers in ten limit their replies (seed 730915, seconds 165 to 190). **It has 1.27 million, and 93% of them cross a hole.** They join only 26,000 addresses, and feed 96,000 gauges.
Each was a struct of 320 bytes in three maps, with its rates and its load apart: 850 MB in 3 million objects.

A cut of 250 ms brings 9,000 rates, 5,400 flows with losses, which meet 26,000 gauges 67,000 times, and 85,000 counts for 250 trials.

## What each change gained by itself

CPU ms a cut, from profiles of 80 cuts on four cores. The machine had twice as much work as cores, and passes that did not change moved by a fifth between runs.
Every change gives the tape's outputs byte for byte, and the histories of 21 small runs.

| change | before | after |
| --- | --- | --- |
| Lanes are rows of 48 bytes, rates a chain in one table, and addresses numbers. Streaks hold no pointers. | 1,780 MB live, in 4.5M objects; the collector 58 | 1,310 MB, in 2.1M; 32 |
| An address lists its lanes with their other end and gap, so `bridged` reads no lane | 17 | about 1 |
| Loads are added straight to rings of 16-bit counts. No table of pending ones is swept. | 35, of which 10 serial | 17, of which 3 |
| Tidying compacts tables, and edits no list for each lane | 690 once a minute | 170 |
| The links that suffer are ranked by address, and only the best 256 are kept | 12, of which 7 serial | 7, none serial |
| A census of a link's other direction reads its two routers' lanes | all lanes, twice | not on this tape |
| The planner's gauges have a flat index, and tallies are fetched 64 at a time | 17 | 7 |
| Those gauges are reviewed beside the solver, in the three cuts of four that publish no limits | 26 serial | 4 |
| Panels are taken in beside the gauges' work, and echoes are found on all cores | 24 serial | 0 |
| Decoded names share one copy | 2.0M objects | 1.7M |
| A snapshot copies the tables as they lie, and packs them after the pause | a pause of 0.88 s and 1,430 MB; 5.3 s to restore | 0.25 s and 540 MB; 1.9 s |
| Many incidents hear and pin their witnesses side by side | 7 serial | 1 |

Together, and with the first of the cheaper looks, three runs each in turn:

| | before | after |
| --- | --- | --- |
| a step's mean, ms | 327, 332, 330 | 151, 157, 141 |
| the longest step, which tidies | 1,235, 1,241, 1,229 | 364, 343, 305 |
| CPU, ms a cut | 666, 675, 693 | 410, 463, 413 |
| garbage, MB a cut | 110 | 75 |
| one collection, CPU s | 1.2 to 1.4 | 0.55 to 0.6 |

About 20 ms of the step and 6 MB are the replay's own gain: it now decodes as a node does, side by side and into memory that it keeps.

## Two changes for large fleets only

These change outputs, so the tape cannot check them. Small fleets keep their histories.

- **Past 1,000 agents the solver gets the limits a cut later.** On real nodes, learning and listing them held it up for 9 ms in each 250.
- **A settled map of 150,000 steps or more is resolved every 22 s, and not every 8.** On real nodes the resolver took 48 ms in each 250. This should save 30 of those; it was not measured there.
  The first rule asked that under a twentieth of the routers change, and rested 33 s. On the tape 3% change in 8 s and 7% in 25 s, so that would never have held. It is now a tenth.

Both were forced on four `medium` networks with 50 fresh faults each (seeds 81401 to 81404, to second 230), with the resolver slowed to its pace at full size in both arms. The first two had the first rule.

| | without | with |
| --- | --- | --- |
| named in 90 s; as a single link | 138; 79 | 140; 83 |
| false blames; false all-clears | 3; 5, all of one verdict | 0; 0 |
| vague claims | 5 | 2 |
| resolutions | 120 | 55 |

That shows no harm, and is too little to show a gain. A map whose routers limit their replies may need more rounds of questions than these did.

## Tried, or weighed and left

- **Weighing blows gauge by gauge** was meant to save misses, and gained nothing that could be measured. It stays, since it spares each worker a pass over all blows, and lists the blows of a loss at rest.
- **Loads by slot, and not by lane.** Adding would stay in the cache, but a dose test reads 60 slots of each lane, and would miss at each.
- **Keeping each address's ways in order as views are added.** The searches cost more than the one sort that they saved.
- **Fetching gauges and loads ahead,** in loops that only read, gained under a tenth. These passes move about 4 GB/s on a core, so only fewer bytes would help.
- **Not waiting for workers that have yet to start** changed nothing beside three busy loops. The caller's own thread runs them as soon as it waits.
- **Quicker varints** left decoding as it was. It waits for fresh memory.
- **The resolver of aliases is flat.** Better tables took a seventh off. Each of 16 views repeats most addresses, so only running it less often would help.

## Wrong guesses

- The earlier entry says that dense ids would gain little, since an id misses the cache too. That held for the look-ups. The gain is in the collector, and in the searches that no longer touch a lane.

## What stands in the way

**Every gauge still ages at every cut,** which takes about 25 ms on all cores. Half of them have a sum above 0, and a quarter are struck, so ageing the rest lazily would save under half. It would also change the last bits of every sum.

**The goals are missed.** About 55 ms of a cut are still serial, against 50: identity 12, incidents 9, wording verdicts 7, opening trials 5, rates 5 and dealing targets 4, and no other part has over 3. This tape has only 30 verdicts.
On real nodes, before the changes for large fleets, a copy took 2 cores, against 1. In ms for each 250: looks 160, harm on gauges 70, counts and their loads 50, aliases 48, the collector 42 and decoding 27.
Harm and counts follow the news, at 10 µs for a flow with losses and 0.6 µs for a count. So a further half would have to come from less news.
