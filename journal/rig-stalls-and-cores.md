# Where the rig's stalls and cores go

**Problem.** On 12 cores the rig carried 1.3M results/s, and stalled even at half the rate. [The collector was suspected](rig-in-one-process.md#at-kestrel-size). The goal of 2M in 12 cores is **still missed**.

## The roofline

12 cores give 6 µs a probe. A probe touches about 60 cache lines of its flow, target, turn, run and host, which is 1 µs if the misses all overlap. Checksums and arithmetic add about 0.5 µs.
With faults open an agent sends a batch every 0.22 s, and not every 0.5, so its uplink costs about 1 µs a probe. The floor is near 2.5 µs, or 5 cores.

On five machines a whole headline took 19.3 cores, or 10.5 µs a probe. In one machine's profile the walk had 28%, the agents' own logic 48%, and the exchange of tokens 6%. Uplinks, the collector and waking threads had the rest.
So even a walk that cost nothing would not reach the goal. The agent is part of the product, whose speed waits for its wrong answers.

## The stalls were not the collector's pauses

With 750 agents in a process, no pause after the start reached 50 ms. `perf`, which sees the kernel too, showed something else.

- **First touches of memory.** In a virtual machine a gigabyte cost up to 10 CPU-s to touch. That was half of a cold fleet's time, and 11% after 80 s.
  Collecting less often, which I had thought free, made it worse: the heap grew to five times its live size. Agents now take their memory before the start, and collect at the usual pace.
- **Spools, probably.** A lane writes its agents' spools itself, on a disk that others sync. They are now in memory where there is room.
  Four machines with spools on disk logged 15 hold-ups of over 240 ms in 530 s, the longest 832 ms, and 1,999 late packets. Five with spools in memory logged one in 886 s, and none late.
  Both things changed at once, and the hosts took up to a core from a machine at times, so this does not show which mattered.

`scripts/headline` was **not run again on 32 quiet cores**, so what these two changes gain there is not known.

## Tried, and not kept

`BenchmarkWarmLanes` times the agents of 16 sites and their walk on one core. Each row's figures ran side by side on a busy machine, and only those can be compared. All but the full convoys sent the very same number of probes.

| change, each on top of those that gained | µs a probe, before and after |
| --- | --- |
| In the agent: an end-to-end probe need not look at its path's end, and zero padding need not be summed | 6.0 to 5.7 |
| In the agent: prefetch instructions for flows, targets and turns, with a target's hot fields put together | 6.7 to 5.3 |
| In the walk: prefetch instructions in place of reading ahead | 5.3 to 5.3; 5.6 to 4.8 |
| Those three together | 6.5 to 4.8 |
| One convoy for a whole lane | 5.3 to 5.5 |
| In the agent: prefetch a path's nodes | 4.8 to 5.2 |

The first two are speed work on the product, and wait. Prefetching also needs assembly, so the second must be done again with plain reads. For the walk alone, the gain was too unsure to bring assembly in.
