# The engine at Kestrel size

## Problem

With 3,000 agents a cluster collapsed from its cold start: the watermark was 10 to 20 s old, and 0.15M of 2M results/s were
acknowledged. Everything had been written and tuned on maps a thousand times smaller.

A Kestrel map (`lab gen --size kestrel`) turned out to hold 1.85M flows, 387,000 destinations, 19,000 router addresses and
260,000 links. Links are pairs of addresses, so there are ten for each physical one. The first 25 s bring 90,000 traces a
second. After that come 1.5M records a second, nearly all of one probe: each flow is touched about once a second, and is
never in the cache.

## Method

We saved the batches of a run in virtual time and replayed them into an engine under a profiler. The machine (32-core AMD
EPYC VM) was shared, at a load of 40 to 100, and the figures vary by a third between runs. They are CPU seconds
for each second of evidence. Changes meant only for speed were checked by a hash of all answers.

## Bottlenecks, in the order met

| cost | cause | change | before | after |
| --- | --- | --- | --- | --- |
| whole engine, 14 to 18 s after the start | alias groups were worked out for every ringing link, in d³ steps for a router of degree d | test cheap conditions first (most of the gain); sorted `Next` and `Prev` lists; skip next hops whose predecessors have all joined | 5.3 to 5.9 | 1.9 to 2.4 |
| whole engine, first 16 s, in total | a Roaring bitmap for each link, about 60 flows spread over 28 containers | sorted lists for links, and bitmaps for addresses only when asked for; refs in a direct table; tables that double | 27 s | 21 s |
| counting | six cold cache lines for a flow, and 40 bytes for each link of its path | read 32 flows ahead in a bare loop; 4 bytes a link for clean results, scored once a cut | 0.93 | 0.47 on one shard, 0.7 on four |
| solver in the calm | 95% of its time went on climbs from gauges behind sprayed packets, while 3,000 alarms waited | no climb unless slow replies come in runs; a link must beat chance among the links into its address | | see [the solver's entry](kestrel-solver.md) |
| bridges | a three-hop search backwards from hubs, for every rival | meet in the middle, once for a place | 0.38 | 0.08 |
| snapshot | a 1.2 GB copy, then gob | `flat`: compress the tables' memory in place | not measured at this size | 1.6 s to take and 1.6 s to write, 403 MB; 8 s to restore |

The planner's turns now run beside the solver, since both only read the map.

`flat` uses `unsafe`, on types that it has checked to hold no pointers. Hand-written encoders would be as quick, but would
silently drop any field added later. A saved table lists its fields, so it outlives changes to the struct as gob's did.

## What failed

- Huge pages. Most time goes in waiting for memory, and the VM gives them only on request. Asking for them on the whole heap
  made the first 20 s cost 39 CPU-s against 30, run side by side. We did not find out why.
- Twelve bytes a link for clean results, in one struct. The table was 2.9 MB a shard and left the cache as the old one had.
- Judging jitter by how well "90% of replies are slow" fits some share of the flows. Flows with two probes fit it by chance.

## Overload

Cuts are spaced out when the watermark falls behind, but the solver's budget grew with the time that a cut covered, so that
saved nothing. It now grows by a quarter of the extra time. A checkpoint came after four times its cost in solver work; it now
comes after ten times. Putting it off while the solver is behind was tried and taken out: a restart of every node after a
flood then took 18.6 s, against 7.1 s. Neither change has been timed on a Kestrel cluster.

## Where it stands

With 45 named faults the engine takes 2.7 CPU-s a second on the shared machine: solver 0.9, counting 0.7, planner 0.4, taking
in batches 0.35, merging and traces 0.2. The live heap is 2.3 GB. The goal of one core is missed, and so is that of
cuts within 250 ms: at fa22220 on three cores, with 20 to 70 cases, it took 2.1 to 2.8 CPU-s a second and the slowest cut of each
10 s took 0.6 to 1.25 s. The figures did not fall as the machine's load did, so sharing is not the cause. At that cost one
node's engine does not keep real time on this hardware.

Five nodes, the routers and all agents do not fit on one 32-core VM. In three 60 s runs at b3a3917 the agents took 10 to 14
cores, the routers 4 to 8 and each node 1 to 2.2, the host gave about 18 cores in all, and the emulator dropped packets.
The watermark was 0.3 to 5.4 s old and a node used at most 3.2 GiB, but only about 0.3M results/s were counted.

[Later work](engine-memory-and-cache.md) halved the serial work, and found why huge pages had failed.
