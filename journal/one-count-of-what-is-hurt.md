# One count of what a fault hurts, for 40 faults at once

## The problem

At Kestrel size with 40 faults open, no name had its list after 95 s. Surveys ran one at a time on 0.3 cores, and suspects, whose places keep changing, went first as often as names.
`BenchmarkSurveys` maps `kestrel-wide` from the emulator's routes, with three flows to each prefix and a hole at one hop in ten. It surveys the 26 of its 40 faults that lie on a traced link, and counts all shards' work, and the coding between nodes.
A survey took 1.5 s, and 2.3 s when it had a record to compare with. Forty of those every 30 s need three cores.

A run of real agents at that size in virtual time was tried first, and given up: ten virtual seconds took three minutes on the shared machine.

## What each change gave

Times are the mean for a survey, from one run each on a machine with a load of over 100, so they are rough.

| after | first, ms | again, ms | MB between nodes |
| --- | --- | --- | --- |
| 7273763c | 1,516 | 2,253 | 20.4 |
| One directory of last routers for all surveys, and rows kept sorted in place of a map | 591 | 530 | 3.6 |
| Flows beside a fault must pass a branch's start too, and are ruled out by bits; the walk over the map goes 3 hops, not 8 | 397 | 501 | 2.8 |
| Branches kept by their ends; the other direction's links found only when asked for | 110 | 123 | 1.6 |

The third row's run shared its cores. Its profile fell from 495 to 217 ms of CPU. The directory takes 2.3 s, and lasts 100 s at this size.
So 40 wide faults take about 0.16 cores to keep up, and the directory 0.02. A third of what is left is gob, and most of the rest is each shard's work on the branches.

**A wrong guess.** I expected the shorter walk to remove most of the bytes. They were the branches: a map with a key for each pair of routers, coded 32 times.

## What it did to the rows

A flow now stands for all last routers that any site has seen before its host, not only those of the hurt flows. Wide lists gained 2% to 5% more prefixes.
Of 50 rows sampled from each of the 26 lists, 1,254 of 1,300 were hurt on the way out before, and 1,243 after. Six lists had under 95%, before and after. The worst had 62%, and then 64%. That map has no aliases, and I did not trace the wrong rows.
With real agents and verdicts on `medium`, the ten names that lay on one known fault kept their counts of prefixes. One's sampled rows went from 89% hurt to 100%. The others stayed: seven at 99% or more, a link at 94%, and a segment at 47%.

## Options that were not built

| option | why not |
| --- | --- |
| Store sites by last router, and make rows when someone asks | A record must outlast the map that explains it. Making and comparing the rows is now about a tenth of a survey. |
| A table of courses in each shard, by site and last router | A site has about as many flows as there are last routers, so it would be as large as the flows, and stale. |
| Put the count into `impact` when a node serves it | Two reads at one watermark could differ, and the history would keep the sample. The state does it as it takes an answer, after grading, so no page waits for a survey or changes with it. |
| Give a suspect no rows by the map at all | A lone target's suspects are few. Without their rows, either its neighbours read `healthy`, or every prefix is `at_risk` whenever one host is in doubt. They are kept, and not served. |

## The order of surveys

Six go at once, since each mostly waits for the shards. Places that have no list go first, and may overdraw the allowance by 20 s. One that has been passed over for 5 s goes with them.
This has been run on one machine with about 30 faults. Its times at full size are not measured here.
