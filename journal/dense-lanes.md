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
| A snapshot packs the tables as they lie | a pause of 1.1 s and 1,430 MB; 6.5 s to restore | 0.7 s, in parallel, and 420 MB; 3.2 s |

Together, and with the first of the cheaper looks, one run each:

| | before | after |
| --- | --- | --- |
| a step, ms: mean; p90; longest | 312; 383; 1,338 | 142; 180; 361 |
| CPU, ms a cut | 646 | 396 |
| garbage, MB a cut | 109 | 77 |
| one collection, CPU s | 1.3 | 0.5 |

About 20 ms of the step and 6 MB are the replay's own gain: it now decodes as a node does, side by side and into memory that it keeps.

## Tried, or weighed and left

- **Weighing blows gauge by gauge** was meant to save misses, and gained nothing that could be measured. It stays, since it spares each worker a pass over all blows, and lists the blows of a loss at rest.
- **Loads by slot, and not by lane.** Adding would stay in the cache, but a dose test reads 60 slots of each lane, and would miss at each.
- **Keeping each address's ways in order as views are added.** The searches cost more than the one sort that they saved.
- **Quicker varints** left decoding as it was. It waits for fresh memory.
- **The resolver of aliases is flat.** Better tables took a seventh off. Each of 16 views repeats most addresses, so only running it less often would help.

## Wrong guesses

- The earlier entry says that dense ids would gain little, since an id misses the cache too. That held for the look-ups. The gain is in the collector, and in the searches that no longer touch a lane.

## What stands in the way

**Every gauge still ages at every cut,** which takes about 25 ms on all cores. Half of them have a sum above 0, and a quarter are struck, so ageing the rest lazily would save under half. It would also change the last bits of every sum.
