# Where the time goes

## The question for several machines

One machine of 32 cores cannot carry 3,000 real agents beside five nodes, and the load without packets never collapses.
**With real agents and dozens of faults open, where do five nodes of four cores spend their time, and does each change end the collapse?**
The smallest cluster that answers it has five machines for the nodes, seven of 8 cores for the agents and their routers, and one to watch.

The same faults with no lag say how many names the cluster loses, and whether a false blame is the cluster's or the inference's.
Two such runs at Kestrel size take six core-hours and 50 GiB. Beside the tests they made 50 s of progress in ten minutes, so they had one machine of 32 cores to themselves.

## The steps

Every run has 3,000 real agents, TLS and history, and five nodes held to four cores. The network has 10,747 routers, of which nine in ten limit their replies (seed 58211), and the run takes its first 100 faults in 330 s.
Figures are from second 115 to 320. **Each column is one run on machines of its own kind of luck,** except that D and E shared theirs, so only large differences mean anything.

- **A** is 636a9491.
- **C** adds [streamed saves](saves-that-stream.md), [a limit on memory](a-limit-on-memory.md), [thinning by shard and allowances](shedding-work.md), [cheaper shards](a-shards-work.md), [a cheaper solver](a-cheaper-solver.md) and [a budget for looks](a-budget-for-looks.md).
- **D** adds [timed cuts](timing-cuts.md), a smaller budget, and the solver off the leader.
- **E** adds [reporting first](reporting-first.md), and ends a search of all past repairs in each look.

| | A | C | D | E | limit |
| --- | --- | --- | --- | --- | --- |
| named in 90 s; in 15 s | 0; 0 | 41; 0 | 60; 6 | 63; 15 | |
| median time of those named, s | | 45 | 28 | 22 | 2.6 |
| false blames | 0 | 0 | 1 | 3 | |
| results/s | 0.39M | 1.82M | 1.94M | 1.95M | 2M |
| probes thinned | 74% to 90% | 0 | 0 | 0 | |
| watermark's age: p50; p99, s | 12.5; 21 | 9.3; 18 | 4.8; 11 | 3.9; 8.2 | 0.2 |
| between cuts, p50, s | 4.8 | 4.1 | 1.9 | 2.0 | 0.1 |
| cut to half of the site shards; 90%; the last, p50, s | 1.6; 3.1; 4.3 | 0.77; 1.3; 1.4 | 0.33; 0.63; 0.73 | 0.20; 0.38; 0.43 | 0.04 |
| reports' wait for the solver, mean, s | 1.6 | 1.8 | 0.21 | 0.14 | 0 |
| the solver's step, p50, s | 3.5 | 3.5 | 1.4 | 1.4 | 0.08 |
| cut to ruling: p50; p99, s | 9.3; 14 | 6.7; 14 | 2.5; 7.6 | 2.2; 5.0 | 0.12 |
| the nodes' cores | 15.8 | 12.5 | 13.3 | 13.7 | 0.6 |
| largest node, GiB | 15.2 | 7.9 | 8.0 | 7.6 | |
| most cores that a host took from a node | 0.7 | 1.7 | 0.2 | 0.1 | |
| late packets, of about 700M | 1,142 | 8,905 | 197 | 0 | |

The limits are estimates. A verdict takes 4.3 trips of 0.6 s, of which 0.5 s is the probe's timeout, its batch and the network. The 0.6 cores count only cache misses, fsyncs and framed requests.

B had the first of C's changes, on A's machines, of which one could not follow the log. It took all 536M results with no backlog left, and named 40, with 2 false blames and 8 false all-clears while the watermark was up to 25 s old. Its samples were lost.
A further run was stopped, since hosts took 4 to 5.6 of 8 cores from three of the agents' machines.

**In E, machines compute or wait for a core.** A shard up to the 90% spent 26 ms on the cut's way, 12 behind its earlier work, 34 waiting for a core and 154 working. Disks were 6% to 9% busy, and the leader sent 97 MB/s.
The last shard waited for a core at 61% of cuts, had more work at 21%, and was behind at 11%. Two nodes serve the solver, so three hold 28 of the 32 other copies.
That tail is 0.05 s. **The solver's step and the wait for its next cut are 2.3 s of a trip of about 4.**

| cores in E, at second 240 | | the study's | budget |
| --- | --- | --- | --- |
| trials' looks | 1.7 | 2.3 | 0.8 |
| the rest of the solver, and aliases | 2.0 | 1.3 | 0.8 |
| panels | 1.8 | 1.9 | 0.8 |
| counting and traces | 1.5 | 1.7 | 1.2 |
| planner | 0.9 | 0.8 | 0.4 |
| the log | 1.2 | 2.2 | 0.7 |
| agents' HTTP and TLS | 1.2 | 1.9 | 0.8 |
| history, with rollups | 0.9 | 1.3 | 0.4 |
| look-ups and surveys | 0.4 | 3.3 | 0.4 |
| saves: none in this profile, and about 0.5 over a run | 0 | 2.9 | 0.3 |
| collector and other | 1.2 | 1.7 | 0.4 |
| **in all** | **12.8** | **21.3** | **7.0** |

The rows are cut a little differently from the study's, and E made twice as many cuts.

## Fifteen minutes are harder than five

**E had said that the collapse was over, and twice it was not.** Seed 264418 named 252 of 300, 15 of them in 15 s, at a median of 28 s. Seed 58211 named 164, 11 in 15 s, at 36 s, with 3 false blames.

| | seed 264418 | seed 730915, first | again, on the same machines | seed 905377 |
| --- | --- | --- | --- | --- |
| named in 90 s; false blames | 252; 3 | 77; 4 | 121; 9 | 130; 43 |
| results/s; probes thinned | 1.72M; 0 | 1.48M; 40% | 1.82M; 1% | 1.36M; 51% |
| watermark's age: p50; p99, s | 6.6; 15 | 15; 46 | 7.2; 16 | 14; 67 |
| the solver's step: p50; p99, s | 2.3; 6.9 | 3.0; 17 | 2.7; 6.7 | 1.3; 5.5 |
| reports' wait for the solver, mean, s | 0.37 | 3.9 | 0.60 | 0.61 |
| cut to the last site shard: p50; p99, s | 1.0; 2.7 | 2.4; 12 | 1.1; 3.0 | 0.43; 43 |
| named, of those that began before second 300 | 96 of 119 | 52 of 116 | 64 of 116 | 80 of 112 |
| in the next 200 s | 100 of 117 | 23 of 132 | 42 of 132 | 43 of 131 |
| later | 56 of 64 | 2 of 52 | 15 of 52 | 7 of 57 |
| copies that fell behind and loaded again | 3 | 18 | 2 | 20 |
| changes of leader, to second 840 | 0 | 3 | 0 | 1 |

In the first run of seed 730915, live memory reached 6.3 to 8 GiB, and the collector took 1.2 to 1.4 cores of a node's four. Placement then moved the solver off a slow machine.
Its new copy took 195 s to load, three copies ran at once, and no checkpoint could be saved. So a busy solver is no longer moved for balance, and no copy goes to a node at 65% of its limit. The last two columns have that change.
It does not touch the cause: a solver's copy holds about 3 GiB and nearly two cores, in one piece. Dividing it comes next.

The second run kept up, and still named only a third of the faults after second 300. **So lag is not all:** names grow rarer as a run goes on. Of its 9 false blames, 2 were names that outlasted a repair. I have not found the cause of the rest.

Seed 905377 ran well until second 400. Then for 30 s the cluster acknowledged a tenth of the load. Its leader's host was taking 1.7 cores, on average over the run.
One node lost all nine of its copies at second 434, and the old leader all eight at 486. The other three took them, up to 13 on one node, and reached their memory limits. The watermark was a minute old, and stayed over 10 s for five more minutes.
Why the log slowed is not known. **Moving every copy off a node that is only late turns a stall into an overload,** and is the first thing to mend.

An earlier run of seed 905377 is left out. Hosts took up to 3.5 of 8 cores from its agents' machines, and only 1.05M results/s came.

## On fresh faults

Small networks in virtual time, with the same 304 faults. The new build still had a fix for forgotten starts, which was later taken back.

| | 636a9491 | new |
| --- | --- | --- |
| named in 90 s | 76.0% | 76.6% |
| median, s | 9.5 | 10.5 |
| false blames; false all-clears | 1; 0 | 1; 0 |
| vague; renamed; dropped; second ids | 9; 5; 0; 7 | 14; 9; 4; 10 |

The last row is worse in all four. Each count is small, and I have not looked for a cause.

## With no lag

Both runs slowed to a crawl at the 27 GiB that I gave each, and were stopped before they wrote their histories. So these come from the lines that they printed, matched to the faults' routers by a rougher rule than the scorer's, and false blames were not counted. On a cluster's run of this seed, both rules gave 26 of 53, and the same median.

| seed 730915 | faults | named | in 15 s | median, s |
| --- | --- | --- | --- | --- |
| 636a9491, to second 186 | 39 | 24 | 21 | 7.0 |
| with the budget for looks, to second 186 | 39 | 23 | 17 | 9.7 |
| the same, to second 275 | 53 | 30 | 20 | 10.2 |

**So on this network the inference itself names only about six faults in ten,** and the budget costs a name about 3 s.

## A beat of half a second

The question was the same, for a [cheaper solver](dense-lanes.md), [cheaper looks](cheaper-looks.md) and [shards](a-short-beat-for-shards.md), and [the kernel's timers](timers-and-the-collector.md). All columns have seed 730915, each on its own machines.

- **F** is the build of the long runs above. **G** adds those four changes, and standbys. Both are from second 115 to 295.
- **H** adds [a verdict for each fault](one-fault-one-verdict.md), and keeps three cores for the solver. **I** adds [the order of looks](which-look-first.md), a cap on one step's, and rarer resolving of aliases. Both are whole runs.

| | F | G | H | I | limit |
| --- | --- | --- | --- | --- | --- |
| named in 90 s; in 15 s, of 300 | 121; 0, in an earlier run | | 166; 39 | 174; 84 | |
| median time of those named, s | 43, likewise | | 20.5 | 15.5 | 2.6 |
| false blames | 9, likewise | | 7 | 5 | |
| watermark's age: p50; p99, s | 3.7; 7.9 | 1.1; 3.3 | 1.6; 4.5 | 1.3; 3.2 | 0.2 |
| between cuts, p50, s | 1.97 | 0.55 | 0.73 | 0.57 | 0.1 |
| cut to half of the site shards; 90%; the last, p50, s | 0.21; 0.36; 0.43 | 0.09; 0.15; 0.18 | 0.11; 0.20; 0.24 | 0.09; 0.16; 0.19 | 0.04 |
| the solver's step: p50; p99, s | 1.5; 4.3 | 0.38; 1.1 | 0.54; 1.9 | 0.40; 1.2 | 0.08 |
| cut to ruling: p50; p99, s | 2.2; 5.4 | 0.65; 1.8 | 0.90; 2.7 | 0.73; 1.9 | 0.12 |
| the nodes' cores | 13.8 | 14.3 | 13.8 | 13.9 | 0.6 |
| most cores that a host took from a node | 0.2 | 0.5 | 1.1 | 0.3 | |

G's history was lost: `lab watch` wrote none when it was interrupted, which is mended. I fetched nothing from the watcher of one more run of G, since its files were too large.
The quicker twin now speaks after one commit, in place of 0.2 s. From the last shard's report to all in the log took 0.16 s in F and 0.08 in G, which has the other changes too.

**In I, machines still compute or wait for a core.** A shard up to the 90% spent 29 ms on the cut's way, 7 behind its earlier work, 18 waiting for a core and 54 working. Disks were 8% to 10% busy, and the leader sent 111 MB/s.
The tail from 90% to the last is 0.03 s. On seed 1043440 the last shard waited for a core at 42% of cuts, had more work at 35%, and was behind at 16%. Half of the acknowledgements took under 50 to 100 ms, and 99% under 250 to 500.

**The nodes' cores did not fall.** Cuts come as fast as the solver can take them, so what was saved went to four times as many, and to standbys.

| cores in G | |
| --- | --- |
| site shards, both copies | 4.5 |
| the solver, both copies | about 3 |
| agents' and peers' HTTP and TLS, with the snapshots that are served | 2.5 |
| packing standbys and moves, partly within the row above | about 1.2 |
| surveys' questions | 0.6 |
| applying the log; history; the collector | 0.5 each |

### What stands in the way

**The cluster's lag is no longer most of a verdict.** H had a watermark of 1.6 s and a median of 20.5. I cut the watermark by 0.3 s and the median by 5, so that gain is most likely the looks'. The usual network has 8.4 s with the same cluster.

- **Faults that get no name:** 10% on the usual network, and 23% and 42% where routers limit replies. Of those, 37% to 50% are now placed.
- **False blames,** 1 to 7 a run. [Their causes](false-blame-at-full-size.md) are several. On the usual network there were 3 in the earlier run and 7 now, from four verdicts. One run each cannot say whether that is a rise.
- **The solver is one shard.** It is busy for about 0.7 of the time, and when its node is crowded the beat drifts to 3 s and stays there. There are no trial shards.

## Fresh seeds on crowded hosts

The build before [the mends of false blame](false-blame-at-full-size.md), [more replies for trials](replies-for-trials.md) and [the changes for storms](storms-and-diluted-faults.md), and the one with them all. Each pair ran in turn on the same machines, once, on a seed that nobody had seen.
The later build still had the rule on a rung's prior, which was then taken back.

| | 851137, reply limits: before | after | 377209, usual: before | after | limit |
| --- | --- | --- | --- | --- | --- |
| named in 90 s; in 15 s | 221; 80 | 240; 69 | 220; 60 | 244; 47 | |
| median time of those named, s | 18.6 | 20.2 | 22.9 | 21.5 | 2.6 |
| false blames; false all-clears | 4; 0 | 3; 0 | 8; 0 | 1; 1 | |
| results/s | 1.84M | 1.63M | 1.73M | 1.82M | 2M |
| watermark's age: p50; p99, s | 2.5; 7.8 | 2.9; 8.2 | 3.5; 10.7 | 3.4; 7.5 | 0.2 |
| cut to half of the site shards; 90%; the last, p50, s | 0.23; 0.43; 0.51 | 0.25; 0.45; 0.55 | 0.33; 0.59; 0.70 | 0.32; 0.55; 0.64 | 0.04 |
| the solver's step: p50; p99, s | 0.82; 2.6 | 0.85; 2.1 | 1.1; 2.9 | 1.2; 3.0 | 0.08 |
| cut to ruling: p50; p99, s | 1.5; 4.4 | 1.7; 5.1 | 2.1; 6.4 | 2.1; 4.9 | 0.12 |
| the nodes' cores | 14.0 | 13.4 | 14.1 | 14.0 | 0.6 |
| most cores that a host took from a node | 1.1 | 2.0 | 1.4 | 1.6 | |

**More faults are named, and fewer falsely, but none sooner.** Names in 15 s fell in both pairs. The false all-clear was not traced. On the tuned seed 264418 nothing was gained: 269 names and 6 false blames, against 271 and 8.

**The machines matter more than any of these changes.** The earlier build had a solver's step of 0.40 s on seed 730915, and 0.71 on other machines some hours later. Its median went from 15.5 s to 20.3.

In the last column, a shard up to the 90% spent 54 ms on the cut's way, 27 behind its earlier work, 71 waiting for a core and 191 working. Disks were 11% to 24% busy, and the leader sent 90 MB/s.
The tail from 90% to the last is 0.09 s. The last shard waited for a core at 53% of cuts, was behind at 17%, had more work at 15%, and had a slower machine at 12%. Half of the acknowledgements took under 50 to 100 ms, and 99% under 0.5 to 1 s.

### What stands in the way now

- **Five nodes of four cores have no slack.** They use 14 of their 20, so when hosts take 3 or 4 more, the trip doubles. The solver's step is over half of the way from a cut to its ruling, and it is still one shard.
- **All 200 places for trials stay full.** About 35 of 90 misses had no trial for most of their time. Trial shards would lift that bound, and are not built.
- **The thresholds allow a few false blames in 300 faults.** What stricter ones cost in time was not measured.
