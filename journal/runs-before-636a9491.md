# Full-size runs of the builds before 636a9491

The manual had these until the cluster [stopped collapsing](where-the-time-goes.md).

## On the wall clock

Each node had its own machine with 20 GiB, TLS and `--retain 3m`. Real agents ran [on seven more](../docs/lab.md#over-several-machines), 20, 100 and 200 ms away. At 730 packets a second each, they offer 2.0M results/s.
Each row is one run, and all ran at the same time on separate machines. a08e91ca is f57cb1b2 with a fleet that backs off from policers. a0bae613's own nodes and agents ran on the same emulator.

```sh
hopscope lab gen --size kestrel --faults 300 --gap 1 --hold 90 --warm 100 --decoys 1 --rate 730 --seed SEED > kestrel.json
```

Seeds 1, 2 and 3 are 174619524, 960516128 and 454868509, and last 874, 1,115 and 980 s. One machine of 32 cores cannot carry this beside the nodes.

### Time to verdict

| 300 faults of 3% loss | seed | named in 90 s | as one link | in 15 s | p50 | false blames | false all-clears | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f57cb1b2 | 1 | 175 | 143 | 1 | 69.7 s | 2 | 0 | |
| | 2 | 179 | 138 | 1 | 50.0 s | 3 | 1 | **scored only to 618 s**; spoilt: 1,591 late |
| | 3 | 172 | 97 | 1 | 65.7 s | 1 | 0 | |
| a08e91ca | 1 | 228 | 174 | 6 | 37.4 s | 1 | 0 | **scored only to 699 s**; spoilt: 1 late |
| | 2 | 230 | 164 | 5 | 36.8 s | 5 | 0 | **scored only to 867 s** |
| | 3 | 170 | 106 | 1 | 68.0 s | 10 | 17 | |
| a08e91ca, `--borrow 0.33` | 1 | 239 | 186 | 4 | 37.4 s | 0 | 0 | |
| | 2 | 221 | 158 | 2 | 47.2 s | 2 | 0 | **scored only to 753 s** |
| | 3 | 62 | 29 | 0 | a miss | 16 | 0 | **four nodes died** by 450 s |
| a0bae613 | 1 | 118 | 98 | 40 | a miss | 0 | 1 | **scored only to 356 s**; spoilt: 40,036 late |
| | 2 | 146 | 105 | 34 | a miss | 5 | 2 | **scored only to 474 s**; spoilt: 134,955 late |
| | 3 | 83 | 58 | 5 | a miss | 2 | 0 | **scored only to 373 s**; spoilt: 12,343 late |

A run is spoilt if the emulator carried any packet late. The 17 false all-clears are the end of one verdict, which wrongly named a destination in the cold start.

A run that was scored in part counts its later faults as misses, and lacks its later false claims, so **those rows cannot be compared**. These are the faults that every run of a seed scored for their whole 90 s:

| seeds 1, 2 and 3, with 101, 163 and 94 faults | named in 90 s | in 15 s | p50, s |
| --- | --- | --- | --- |
| f57cb1b2 | 66, 123, 51 | 1, 1, 0 | 70, 37, 67 |
| a08e91ca | 82, 131, 63 | 6, 4, 1 | 35, 32, 51 |
| a08e91ca, `--borrow 0.33` | 80, 128, 50 | 3, 1, 0 | 36, 47, 86 |
| a0bae613 | 86, 117, 55 | 35, 30, 5 | 18, 24, 78 |

### Costs

From 115 s on, when faults begin. Five such nodes cannot take 2M results/s with dozens of faults open, so they [thin the probes](../docs/operations.md#overload).

| | seed | results/s | watermark's age, p50 and p99 | acknowledgement, p99 | cores; CPU-s per million | largest node |
| --- | --- | --- | --- | --- | --- | --- |
| f57cb1b2 | 1 | 1.32M | 7.7 s, 21 s | over 60 s | 14.3; 10.8 | 19 GiB |
| | 2 | 1.69M | 6.5 s, 14 s | 1.4 s | 14.1; 8.3 | 13 GiB |
| | 3 | 1.08M | 8.7 s, 15 s | 2.3 s | 14.2; 13.1 | 16 GiB |
| a08e91ca | 1 | 1.69M | 6.6 s, 14 s | 0.6 s | 13.7; 8.1 | 10 GiB |
| | 2 | 1.74M | 6.6 s, 12 s | 1.1 s | 13.9; 8.0 | 12 GiB |
| | 3 | 1.19M | 9.1 s, 34 s | 46.3 s | 14.2; 11.9 | 16 GiB |
| a08e91ca, `--borrow 0.33` | 1 | 1.52M | 6.5 s, 12 s | 0.8 s | 12.7; 8.4 | 10 GiB |
| | 2 | 1.51M | 7.9 s, 18 s | 1.1 s | 13.7; 9.1 | 12 GiB |
| | 3 | | | | | 19 GiB |
| a0bae613 | 1 | 1.95M | 5.2 s, 16 s | 1.6 s | 13.2; 6.8 | 10 GiB |
| | 2 | 1.69M | 5.1 s, 9 s | 0.6 s | 13.1; 7.8 | 14 GiB |
| | 3 | 1.81M | 7.0 s, 14 s | 0.5 s | 12.8; 7.1 | 10 GiB |

### Against the first baseline

`lab run` with 240 agents, three nodes and nine faults, for 55 s. The commits ran in turn on an idle 32-core machine. Both were scored by f57cb1b2.

| three runs | 537496e | f57cb1b2 |
| --- | --- | --- |
| named | 9, 8, 9 | 9, 9, 9 |
| false blames | 3, 2, 2 | 0, 0, 0 |
| p50 to verdict, s | 5.9, 5.1, 4.7 | 6.8, 8.2, 6.5 |
| the nodes' CPU-s per million | 19.3, 16.2, 16.3 | 27.3, 27.6, 27.4 |
| largest node, MiB | 527, 525, 541 | 897, 938, 917 |

## A fixed load on one machine

```sh
hopscope lab gen --size kestrel --faults 20 --gap 1 --hold 90 --warm 70 --decoys 1 --seed 174619524 > kestrel.json
NODES=5 CORES=4 scripts/load ./hopscope kestrel.json --rate 667 --flat
```

The commits ran in turn on an idle 32-core machine. All six runs carried 2.0M results/s.

| three runs | b632c0dd | 04d67fa5 |
| --- | --- | --- |
| CPU-s per million | 6.07, 5.66, 5.63 | 6.77, 6.84, 6.41 |
| watermark's median age when warm, s | 1.61, 1.30, 1.32 | 2.45, 2.42, 2.15 |
| acknowledgement, p99, ms | 181, 181, 287 | 287, 256, 256 |
| largest node, GiB | 5.80, 5.17, 5.68 | 6.03, 6.52, 6.00 |

## Failures at Kestrel load

The [promised times](../docs/guarantees.md#times) were **missed**. Names outlast their repairs while the watermark stands. No watermark or count went backward.

| | nodes and build | longest wait for acknowledgements | until the watermark passed the failure |
| --- | --- | --- | --- |
| The leader and one more killed, four runs | 4 cores, [variants of c561b6df](a-throttled-cluster-did-not-recover.md) | 3 to 17 s | 25 to 100 s |
| The leader and one more cut off from the rest | 8 cores, e407942f | 3 s | 7 s |
| Voters 40 to 150 ms apart, and the leader's region cut off | 4 cores, a08e91ca | 41 s | 65 s |

In the last run the three other nodes **died** within 100 s, at 18 to 19 of their 20 GiB, and the cluster did not recover.

### A power loss on every node

Five 8-core nodes of e407942f served reads 10 s after their restart, and the watermark passed it after **37 s**. The cluster in three regions took 102 s. Processes were killed and caches emptied, but unsynced writes were not dropped.
