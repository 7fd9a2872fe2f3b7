# A site shard's work follows its news

**The problem.** At Kestrel size the 32 copies of the site shards took 2.2 cores for counting, 2.0 for panels, 1.2 for plans and 3.3 for look-ups. The solver waits for the last report of each cut, and cuts were to come four times a second.

**How it was measured.** Four shards of about 115,000 flows were replayed on one thread from a tape of `lab gen --size kestrel --faults 60`, from second 115 to 130, with series on.
Times are CPU ms for one shard and one cut of 250 ms, on a machine with a load of about 100. A node's core is about 1.8 times quicker. Reports, series, plans and answers were hashed, and no change here alters them.

| three runs of each in turn | 636a9491 | now |
| --- | --- | --- |
| taking batches | 4.6 to 4.7 | 5.2 |
| a cut to its report: mean; p99 | 38.0 to 38.5; 89 to 108 | 29.6 to 29.9; 88 to 111 |
| obeying: mean; p99 | 15.3 to 15.4; 63 to 77 | 12.9 to 13.2; 30 to 31 |
| garbage, MB | 10.5 | 5.4 |

The cause of the slower batches was not found. The last change below, to the census, came after these runs.

## What each change gains

From profiles, which differ by up to 30% between runs.

| change | before | after |
| --- | --- | --- |
| A running count of the probes that flows with holes will leave unplaced. | 8.0 | 0 |
| Fetch all four lines of a flow's counts ahead. Only two were, and `Answered` lay in the last. | 5.8 | 2.5 |
| A census weighs a hole once, and not for each site, unless a way back reaches an agent | 4.4 | 1.5 |
| It also passes over holes that do not start within two hops before the place | 1.5 | 0.7 |
| The series keep each destination's network and last row, and fetch rows ahead | 6.1 | 3.9 |
| Orders find their flows, agents and buckets in separate short loops | 5.5 | 3.9 |
| No pass for unsure results unless some agent has a gap | 1.3 | 0 |
| Trials' counts are sized before they are filled | 2.0 | 1.0 |

| ms for one question to one shard | before | after | how |
| --- | --- | --- | --- |
| the flows beside a fault | 150 to 199 | 19 | Read only the flows through the end of a known branch, and try pairs of hops only there. It read all flows within eight hops downstream. |
| the flows across it | 13 to 20 | 14 | Addresses' routers are kept between questions. The walk of eight hops each way remains. |
| the hosts behind its last routers | 5 to 7 | 2.7 | The same table. |
| a link's counts | 19 to 29 | 0.01 | Sum its own flows, and not the whole map. |
| uplinks | 14 | 6 | Addresses' networks are in that table too. |

On five real nodes and the wide network, with cuts still paced by the solver, all copies then took 4.0 cores: 2.4 for cuts, 0.8 for batches, 0.6 for orders and 0.2 for questions. That is one profile of 25 s, with faults open.

## Holding it

`TestWorkFollowsTheNewsAndNotTheMap` puts the tables of flows in shared memory, unmaps their pages before a cut, and asks the kernel which came back.
Counters in each sweep were the other option, but the scan that does harm is the one that nobody counts. With news of 2,000 flows, a usual cut touches 3,200 of 35,000 and 6,600 of 350,000. 636a9491 touches all.

## What failed, and what is left

- Fetching ahead in the measuring of rates, in draws and in an agent's plan gained nothing in four pairs of runs: 2.9 s against 2.8, 3.4 against 3.1, and 2.4 against 2.4. It is not kept.
- Measuring rates now finds a flow's first and last steps by id. The tape shows no gain, but it has 7,000 such steps. On real nodes and a wide network those look-ups were a third of that work, and it fell from 0.48 cores to 0.39 between two runs.
- What is left is flat, and mostly waits for memory: plans 7, orders 4, draws 4, counting 4.5, series 4, the report 3.5, rates 3, traces 3 and the view for aliases 1.5.
- Rates and the view still read the whole map, every 2 and 15 s. They make the p99. A view by what changed would need samples and sets that can forget a flow, for 3% of the work.
- Half of a report of 207 KB is trials' counts, at 12.5 bytes each. By estimate, packing them by hand would save a tenth of it. Fewer trials save more.
