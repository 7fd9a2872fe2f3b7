# A large shard reports first

**The problem.** The solver waits for all 16 reports of a cut. At each cut two shards measured all their flows' rates, and at one in four some shard summed up its paths for aliases. Every shard also planned agents and paid its series.
No trial needs any of that in the same report. Times are measured as in [a shard's work](a-shards-work.md), in three runs of each in turn.

| ms, one shard | before | now |
| --- | --- | --- |
| a cut to its report: mean | 29.6 to 29.9 | 12.1 to 13.8 |
| p90 | 51 to 55 | 16 to 20 |
| p99 | 88 to 111 | 29 to 35 |
| all its work for one cut | 49 | 45 to 49 |

636a9491 had a mean of 38, and a p90 of 61. The last of 16 shards is near the p94.

**When the chores run.** They must run at the same point of the log in every copy, so no clock can time them.

| option | outcome |
| --- | --- |
| Straight after the report | Not built. A node has seven copies and four cores, so the first to finish would hold up the others' counting. |
| When orders come | Not built. Those would wait behind them, and a slow solver sends few. |
| At a part of the last cut's count of batches, by shard and chore | Chosen. They spread over the middle half of the time between cuts. Any that are left are done at the start of the next cut, which is no worse than before. |

**What it costs.** Rates, the view and a round's loads reach the hub one cut later, and steady plans reach agents up to one cut later. The first report after a handover is still whole.
A small shard gains nothing, so under 32,768 flows and 1,000 agents nothing changes, byte for byte.
The fleet's size counts because the centre works out prices whenever a round's loads come, and would do it twice if only the large shards were late.

**Accuracy.** A build in which every shard counts as large was run against the plain one, with `lab bench --loop --size small --faults 8 --gap 3 --hold 45 --runs 20 --seed 12540188`.

| of 160 faults | plain | all shards report first |
| --- | --- | --- |
| named in 90 s | 129 | 130 |
| false blame; false all-clear | 1; 0 | 0; 0 |
| p50, s | 7.8 | 8.4 |

That build also kept the numbers of agents with no flows yet. Both changes deal the dice again, so the 0.6 s may be chance. Virtual time shows none of the gain.
With every shard counting as large, `TestNothingClearsBeyondAGapIfPathsAreNeverRestated` cleared a repaired link on 1 seed of about 35, against none without.
The solver had dated the calm 4.5 s before the repair, so traces from before it passed for traces in the calm. That is not mended.

It was not judged at Kestrel size.

**What is left before the report.** Counting takes 4.5 ms, traces 3, the panels 3.5 and the sweep of reply counts 1.
Counting on arrival was not built. A cut's traces are applied before its results, and its time decides which are dated in the future, so counts would depend on the order of batches.
