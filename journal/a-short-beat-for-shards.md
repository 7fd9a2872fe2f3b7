# What a short beat costs a site shard

**The problem.** With cuts 2 s apart, the 32 copies of the site shards took 5 of a cluster's 13 cores. Cuts were to come every 250 to 500 ms, and three nodes were to carry everything after a loss.
The aim was half of a shard's CPU. **It fell by 22% to 29%,** of which about 7 points were later taken back.

**How it was measured.** Two shards of about 96,000 flows, 187 agents and 250 trials were replayed from a tape of the wide Kestrel network, seconds 165 to 190, with series on and orders at every cut.
The journals of [a bug of virtual time](bugs/first-batch-taken-for-missing.md) were taken out first. Times are CPU ms for one cut of 250 ms.
The machine had a load of about 100, and one build's time varied by a third within minutes. So the builds ran side by side on two cores, three times for each shard.

| one shard, one cut | before | now |
| --- | --- | --- |
| batches and chores | 18.9 to 23.2 | 11.7 to 13.8 |
| a cut to its report | 10.9 to 13.4 | 9.3 to 11.0 |
| the same with orders at every fourth cut, one run | 13.0 | 8.9 |
| obeying | 6.5 to 8.4 | 5.6 to 7.0 |
| **in all, with encoding the report** | **37.9 to 46.1** | **28.1 to 32.9** |
| garbage, MB | 5.6 to 5.8 | 3.9 to 4.0 |
| objects on the heap; MB that the collector scans | 405,000; 55 | 249,000; 44 |
| a report, KB | 179 to 193 | 159 to 174 |

The replay starts with no measure of the shard's probing, so it has four or five looks where a steady shard has three.

## The same bytes for less

Reports, plans, series and answers were hashed, and these changes alter none.

| change | gain |
| --- | --- |
| Buckets, rows, steps and orders are found by flat indexes, and fetched ahead. Lists of flows lie in one block. | 8% to 13% of the CPU in one set of runs, and 7% in another. 39% of the objects. |
| A census passes over holes from agents that cannot reach the place. Pins reuse their room. | 0.9 MB of garbage. The time was lost in the noise. |
| A census keeps each address's arrivals, and each destination keeps its prefix. | About 1 ms of obeying, and 1 of a cut, in one pair of runs. |
| The walk round a fault skips addresses that it has reached, and each address's router is kept. | Finding the flows across a fault takes 1.05 s for about 200 links, and took 2.2. |
| A bit for each hash tells most pairs of hops from a branch. | Finding the flows beside them takes 2.0 s, and took 2.8. |
| A snapshot shares earlier paths until they change. | Its pause is 132 to 200 ms, and was 158 to 195. With gaps in all agents' batches it is 143, and was 207. |
| A map's indexes are built side by side. | With two cores, the loading thread spends 99 to 117 ms on them, and spent 140 to 176. |

**I expected the first row alone to give a third.** Go's maps were the top of the profile, at a tenth. But most of that was the first wait for memory, which then moved to the next reader.
Here one wait takes 129 ns, and overlapped ones 8 ns each. After these changes no function has over 4% of a shard's time.

## Less work in a large fleet

These bite from 1,000 agents, so smaller fleets' histories are the same. Gains are from profiles.

| change | before | now | what it costs |
| --- | --- | --- | --- |
| Rates are measured every 8 s, unless the shard's probes are off by 5%, or a fiftieth of its flows are new, or a thousandth have moved. | 4.6 | about 1.5 | A smaller change reaches the solver up to 6 s later. |
| After two minutes, the view for aliases is made half as often. | 1.1 | 0.6 | A new router is resolved up to 12 s later. |
| A cut that follows no orders does not grant them again. A chore does, every 750 ms. | 3 before such a report | 0 | Siblings that are found meanwhile wait for that, or for the next orders. |

**Accuracy.** Both builds were made to count every fleet as large, with rounds of 30 turns, and run with `lab bench --loop --size small --faults 8 --gap 3 --hold 45 --runs 60 --seed 88120457`, as far as time allowed.

| of 216 faults | before | now |
| --- | --- | --- |
| named in 90 s | 181 | 181 |
| p50, s | 8.5 | 8.8 |
| false blame; false all-clear | 2; 0 | 2; 0 |
| vague; renamed; second ids | 7; 4; 6 | 6; 6; 5 |

After the first 160 it stood at 136 against 132, so a few points either way are chance. A small shard's probing wavers more, so these runs likely left out fewer looks than a large one does. Nothing was judged in virtual time at Kestrel size.

## What failed, or was not built

- **Turns at one cut in each 500 ms, and the sweep of reply counts after the report.** They saved 3 ms a cut, and 1.2 before a report, and the figures above include them. Both were taken back.
  With them, 3,000 agents from a cold start flooded one router for over 30 s on 3 throws of 5, and once passed a target's cap (`TestFleetSettlesBelowOneRoutersLimit`). With only the later sweep, the usual throw still failed. Without either, throws 1 and 7 of 8 miss, by the same figures as before all of these changes. The code is in e9ec8e90.
- **A true prefetch,** in assembly, eight results ahead. Counting fell from 5.5 ms to 4.6, which is 2% of a shard. That does not pay for assembly on each processor.
- **Each count once.** A cut has about 4,700 items, most of them on followed flows, and its report 4,700 counts. So few are repeats. Of a report's 178 KB, counts are 63, harm 47, routers' counts 25, the view 16 and loads 12. The last two are now sent half as often.
- **A much quicker snapshot.** Saving takes 0.4 s of CPU and loading 0.3, mostly in S2, for 51 MB. Replaying a minute of the log takes 7 s. So the age of the save decides how soon a shard is back.

## What is left

On five real nodes with cuts 0.45 s apart, all copies took 113 CPU-s of a profile of 356, before the later changes to censuses, prefixes and questions.

| batches | counting | traces | the report, encoded | plans | looks | draws | censuses | grants | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 19 | 15 | 9 | 15 | 12 | 7 | 7 | 7 | 6 | 16 |

Questions took 14 more, and snapshots 20. Most of this follows the results, the traces or the solver's orders, and not the cuts. The next large gain is fewer orders, or a second copy that does less than the first.
