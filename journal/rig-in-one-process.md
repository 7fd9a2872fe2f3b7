# A rig that walks packets in the agents' process

**Problem.** Nobody had seen the main job run cleanly at Kestrel size. On 32 cores `lab run` carried 0.41M results/s with 61M packets late: agents took 10 µs a probe, and router processes 4.4.
The goal was 2M probes/s in 12 cores, beside five nodes of four. **It is missed**; the last section has the figures.

## The roofline

12 cores give 6 µs a probe. A read that misses the L2 cache takes about 240 ns alone and 16 ns among 32 others ([measured earlier](emulator-convoys.md)). An agent holds 2.6 MB and runs every 25 ms, so all of it is cold each time.
I count about 30 misses for a steady probe and its reply: 0.5 µs if all overlapped, and 7 µs if none did. Arithmetic and checksums are about 0.4 µs, and a batch's system calls and HTTP about 1 µs a probe.
So the floor is near 2 µs, or 4 cores, and the cost lies in how many misses wait alone.

A fleet of 300 agents on the full network, 105 s after its start, took 5.8 µs a probe: the walk 30%, sending 21%, receiving 7%, batches 7%, plans 6%, and uplinks and the runtime 27%. No function had over 5%.

## What each change gained

The machine was shared, and one profile cost twice as much ten minutes later. So pairs ran side by side, and the walk is also given against the agents' own `Tick` in the same profile.

| change | measure | before | after |
| --- | --- | --- | --- |
| No router processes, with one network for the fleet | results/s on 32 cores, from a cold start; different seeds and machines | 0.41M | 0.85M and 0.95M, with the next two rows |
| Remember runs of links, as numbers | the walk, 300 agents for 90 s in virtual time | 59.7 CPU-s | 46.2 |
| the same | a whole run of 48 agents, same history | 64.9 CPU-s | 56.6 |
| Smaller tables for listeners, NATs and askers; buckets settled on many cores | not measured alone | | |
| Copy each link into its run, and read ahead the last router and host | the walk against `Tick`, 300 agents on the wall clock | 1.09 | 0.93 |
| Collect less often where memory is spare | the collector, in that same pair | 3.3% | 3.1%; it may matter only at full size |

## The cache is a record of the ordinary walk

A second routine that worked out whole paths would have had to know every quirk. So a walker only writes down the links that an ordinary walk took, and stops wherever the next packet might differ:
at a balancer by packet, a rehash, or any link or router with an event. A key holds the period of routes only if that destination's routes are patched, so a reroute flushes nothing else.
A replay rolls the same dice, and then waits for its convoy. Packets keep their bytes, times and order, so no seed's history changed, and the test is plain equality.
A table that evicts by hash was not built: flows come round in turn, so at half full 39% of them would always miss.

## Wrong guesses

- I expected the cache to remove most of the walk. It removed a third. A quarter of a young fleet's probes are traces on new flows, and the ends of a trip cost as much as its hops: parsing, checksums, listeners, and the reset that follows each SYN-ACK.
- I took 300 agents times ten for the fleet: 8.5 cores. The real one needed over 9 µs a probe on 12 cores, lost a third of its time, and had late packets. A slowed fleet also stays cold, and so dear, for longer.
- Three full runs of 50 faults lost all their figures. Each ended on time, and was then killed by my own timeout while, as far as I can tell, the scorer surveyed reroutes on one core. Costs are now printed first, and surveys run side by side.
  Their logs show 1.5M to 1.7M results/s from the first minute on with five nodes, and a watermark 1.5 to 7.4 s old. Three nodes of four cores fell to 0.7M, with a watermark 5 to 16 s old.
- A watermark once read 24 s in the future. The machine's clock had been stepped, and the cluster follows it, so ages now go by that clock.

## Virtual time with a lag

Cuts took no time, so the engine could not overlap the agents, and verdicts came sooner than on a busy cluster. Delaying each plan in a queue was the first idea. It would send a plan's parts again and again, since an agent's versions lag too, and hooks would run on two goroutines.
Instead each cut takes `--lag`, as on a solver that is always busy. Plans are read for all agents when it ends, and collected with their next batches. Everything meets at one point in each period, so runs repeat on any number of cores.
Lanes went from 60 to one for each of up to 256 sites, so histories differ from earlier ones only beyond 60 sites.
Its speed at Kestrel size on a quiet machine, and how well a lag predicts the wall clock, were **not measured**. Without a lag, a0bae613 took 22 CPU-s for each of the first 50 s.

## At Kestrel size

Each row is one run on a 32-core sandbox, with 20 faults, from the first fault on. **Every one was spoilt.** The host had other tenants, and the sandbox's cores waited 3 to 440 s for it in a run.

| | results/s | rig's cores | late packets | agents' time lost | nodes' cores | watermark, p50 |
| --- | --- | --- | --- | --- | --- | --- |
| 12 cores, before the last two changes above (two seeds) | 1.04M; 1.16M | 11.3; 11.7 | 32,462; 42,833 | 40%; 34% | 12.9; 12.7 | 3.4 s; 3.3 s |
| 12 cores, after them | 1.30M | 11.8 | 11,984 | 30% | 12.8 | 3.1 s |
| also the nodes' cores, at idle priority (twice) | 1.32M; 1.10M | 13.6; 12.6 | 26,031; 9,187 | 23%; 39% | 15.6; 14.7 | 3.7 s; 3.5 s |
| 12 cores at half the rate, with the new life cycle of verdicts (three times) | 0.87M | 10.7 to 11.1 | 34,916 to 55,401 | 1.4% to 1.5% | 12.0 to 12.5 | 2.2 to 2.4 s |

I expected the seven cores that the nodes leave idle to close the gap. The rig got one or two of them, and the nodes' own costs rose by a fifth, so that option was removed. It is in the commit "Keep links beside their runs, and let the rig use idle cores".
The second of those runs named 13 of 20 faults that lasted 40 s, one within 15 s, with 6 false blames. Scoring still takes one to two minutes at this size, and ignores an interrupt; my timeouts cut it off in four of the last six runs.

I also expected half the rate to halve the cost and give a clean run. It saved one core, so much of the cost must go with agents, steps and batches, and not with probes.
Those runs kept pace but for stalls of over half a second, which were **not diagnosed**. The collector on a 23 GiB heap is my first suspect, and many agents taking new plans at once the second.

## Next

Find the stalls with an execution trace at full size. Then try steps of 50 ms, which halve the cost of visiting each agent.
Agents and their uplinks are now two thirds of the rig, in a flat profile, and were not changed. The largest single items are looking up every lease by address at each new plan (2%), reading a flow's target when judging a probe (1.5%), and HTTP and spooling (about 15%).

## Virtual time at Kestrel size, measured afterwards

0a21bfa7 on 32 quiet cores, with `lab gen --size kestrel --faults 25 --gap 1 --hold 90 --warm 55` cut to 100 s. Seeds 814401 to 814403 took 262, 242 and 238 s, so about 2.5 s for each second. Only about 9 cores were busy, so the serial part is the limit.
They gave 1, 0 and 3 false claims, all before the first fault. The three of the last seed are on two links with `police_pps` 100, which the cold fleet's traces had filled.
