# Kestrel load with real packets, run by run

Each row is one run from a cold start on separate machines, with faults that last 40 s. Seeds and densities differ, so only rows that share a seed compare.
[The figures of that release](first-release-figures.md#3000-agents-on-separate-machines) has the last two runs.

| commit | nodes | seed | faults, and at once | results/s | oldest watermark | named | false blame | p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1b82915, each machine with its own copy of the network | 5 | 11 | 300, dozens | 1.0M | 11.7 s | 129 | 6 | miss |
| 8b14f91 | 5 | 7714 | 40, 20 | 0.8M | 10.6 s | 21 | 4 | 28 s |
| 080a497 | 3 | 7714 | 39, 20 | 2.1M calm, 1.2M with faults | 6.2 s | 30 | 0 | 13 s |
| [the joint fit](joint-fit.md), shortly before c290cb0 | 3 | 7714 | 39, 20 | 0.8M with faults | 7.5 s | 17 | 0 | miss |
| c9c7dcb | 5 | 7714 | 39, 20 | 1.8M | 2.9 s | 31 | 1 | 9 s |
| c420323 | 5 | 3477 | 300, about 53 | 1.8M for 270 s, then 0.3M to 1.3M | 16.4 s | 118 | 4 | miss |
| 4a95a90 | 5 | 3366 | 300, about 45 | 1.8M | 5.4 s | 83 | 9 | miss |
| 4a95a90 | 5, then 3 | 3367 | 100, about 14 | 1.9M for 330 s, then 0.6M to 1.1M | 11.5 s | 68 | 4 | 21 s |

**Throughput.** One goroutine takes in batches and runs cuts, so a slow solver throttles the agents while two of a node's four cores are idle. In the run that collapsed,
asking which flows may cross a gap took 242 of that goroutine's 558 s. After c3ec7a1 reworked it, one run kept up to the end, and I thought the collapse cured.
The next collapsed too, with fewer faults and three nodes, and was not diagnosed. Neither collapse had ended when its run did.

**Keeping up did not bring the names.** I had taken the misses for a symptom of the backlog. The run of seed 3366 had none, and named about a quarter of the faults from the first minute to the last.
Only 8 to 16 verdicts were open at a time, and hardly any was undetermined, so most faults never became a case. The solver's fixed budget of work for each cut is the first suspect; that was not tested.
The second is the guards for echoes beside a named fault, which landed between c420323 and 4a95a90. Before its collapse the earlier run named 79 of 142, on another seed.

**Silent routers are the weak spot at every density.** Of six links that three runs of seed 7714 all missed, four touch one. With seed 3366, 12 of 82 such links were named, against 71 of 218 others.

**The joint fit's run** also had more stalls in the emulator, which cost it some probes. Its nodes fell further behind, so the row mixes its cost with its skill.

## With shards and trials

Realistic quirks, TLS, and agents 20, 100 and 200 ms from the nodes. Ten 8-core machines ran routers and agents. The machines are joined by tunnels, which took about one core of each node.
Three short runs of seed 4101 came before the long one.

| nodes | what happened | what changed |
| --- | --- | --- |
| five of 4 cores | 1.8M results/s were acknowledged throughout. The watermark was 25 s old before the first fault, and stopped at second 135. | Both copies of the solver had been dropped for their queues, so no checkpoint could be saved, and the replay never caught up. The furthest copy is now kept. |
| five of 8 cores | One agent of 3,000 dereferenced a nil guess at second 30, and took its machine's routers with it. | Mended. No smaller run had met it. |
| five of 8 cores | The watermark was under 3.5 s old until one node stalled, at second 160. Then all five lost power. | See below. |

**Starved, not slow.** On four cores a cut took the solver 2.5 to 4.6 s, and I took that for its cost. The profile gave it 3.3 CPU-s of 12. Packing its own checkpoint took 4.6,
and the site shards on its node most of the rest. On eight cores a cut took 0.4 to 0.9 s.

**Where the CPU goes**, on eight cores with faults open, of 17 cores in all: site shards 31%, HTTP and TLS 16%, collecting garbage 15%, the solver's two copies 9% and its looks 7%, encoding with gob 7%.
The log grew by 22 MB/s from cold, of which batches were 9; the shards' reports are the rest, and every node stores them.

**Acknowledgements** took up to 50 ms at p50 and 100 to 500 at p99, though cores were idle. A probe on one node found fsync under 10 ms at p99, so the disk alone does not explain it.
That node's longest pause for the collector was 266 ms. The cause was not traced further.

**The power loss.** Nodes opened their data in 1.4 to 3.2 s and had a leader at 3.6 s. Reads were served at 5.8 s, with the old watermark, and were fresh at 33 s.
The checkpoint was 840 MB and took 17 s, so one came only every 64 s. Site shards were back in 8 to 16 s, and the solver's copies in 24 and 28 s. The replay is as fast as the
solver, so only a smaller checkpoint, or one for the solver alone, can bring this to 15 s. The first release took 18 s.

**The long run** (seed 4102, commit 9f3685d) named 92 of 300, where the first release named 83 of 300 that lasted 40 s on a network with no quirks. Keeping up again did not bring the names:
the share was the same in the first six minutes, when the watermark was under 5 s old. Seven of the 20 false blames came in the first two minutes, on losses of 12% to 70% that no fault had.
Neither the misses nor the false blames were diagnosed, nor was the stall at the thirteenth minute, in which the leader was deserted and shards were rebuilt.

Its command was `hopscope lab gen --size kestrel --faults 300 --gap 1 --hold 90 --warm 100 --seed 4102`, and about 36 faults were open at once.

| | faults | named | within 15 s | p50 of those named |
| --- | --- | --- | --- | --- |
| on open links | 213 | 73 | 22 | 27 s |
| beside a silent router | 87 | 19 | 3 | 33 s |

The nodes took 1.33M results/s at 12 CPU-s per million, and one reached 7.1 GiB. The watermark stayed under 6 s old for eight minutes, and later reached 46 s once.
The run was spoilt: 1.7% of packets were late, mostly from the seventh minute on. [The misses were diagnosed later](alarms-at-kestrel-size.md).

## With one solver

Four runs on the same kind of machines, after the solver of trials had become the only one. The budget for machines allowed about half an hour in all, so the last three share one deployment, and none reached its 300th fault.
The first had seed 6101, with 60 faults and 80 s of calm. The others had [the manual's scenario](runs-before-636a9491.md#on-the-wall-clock), and nothing that the solver decides was changed between them.

| nodes | build | what happened | what changed |
| --- | --- | --- | --- |
| five of 4 cores | shortly before b7d72e0 | 1.15M results/s over 190 s. The watermark was 4 to 12 s old before any fault, and 18 s at the end. Servers got 2.3 to 2.8 cores; tunnels took 0.7, and other tenants 0.1 to 1.4. | The profile was flat. Garbage and stashes were trimmed. |
| five of 8 cores | 4d58d66 | A cut took the solver 5 s and more, with cores idle. The watermark reached 45 s, and I stopped it at second 260. | One function was quadratic. See below. |
| the same | 022645c and that mend | Clean until the first faults: 1.5M results/s, and the watermark 1.9 s old. From second 120 one emulator machine could not get its packets to another, so agents were held back and 0.4M results/s came in. The watermark stayed under 4 s old. Stopped at second 230. | That machine was left out. |
| the same, with nine emulator machines | the same | Two other machines fell behind in the same way. The nodes also stalled three times. This is the run that the manual scores. | Nothing. |

**One trial held up every cut.** To ask whether a loss began under a load that the link is known to pass, a look lists the lanes that may share the link behind a hole. It searched the list before each addition.
That took 22 s of a 25 s profile, on one core, and the cut waits for its slowest look. It now uses a set and reads each router's lanes once, and a cut took 0.6 to 0.9 s again. The sums over those lanes were then a seventh of the looks, and are now
made once for each slot; that part has not run at this size. Virtual time does not show such a thing, since there a slow look costs only patience. The first run's profiles, on another seed, had no sign of it.

**Where the CPU goes**, in CPU-s per million results over all five nodes, from profiles of 25 to 30 s before the first fault:

| | 4 cores, first run | 8 cores, third run | floor |
| --- | --- | --- | --- |
| HTTP and TLS | 1.1 | 1.8 | 0.6 with the log: what three nodes without TLS need [only to save](../docs/performance.md#saving-results) |
| the log | 0.8 | 0.9 | |
| counting, in two copies | 0.9 | 1.0 | not known to be lower; it already fetches ahead |
| plans and panels | 1.2 | 1.6 | none worked out |
| the solver and aliases | 1.3 | 2.2 | none worked out |
| encoding reports | 0.4 | 0.5 | |
| stashes and checkpoints | 1.2 | 1.0 | |
| collecting garbage | 1.7 | 1.0 | |
| the rest | 0.2 | 0.4 | |

Saving and counting already take 1.6 of the goal of 2, so no trimming reaches it. Most of the cost goes with batches, cuts and the map's size: when the third run's results fell to a quarter, with faults open, its nodes used the same 16 cores.
The 8-core nodes cost more for each result because they made far more cuts.

| change | its share of the CPU, first run and third | other options |
| --- | --- | --- |
| A heap over 1 GiB may double before it is collected. A thin cut no longer frees the queue of results, which had been a sixth of what a node of site shards allocated. | 19%, then 9%. The largest node reached 10 GiB. | More room for every heap: a flood then breaks its bound of 1 GiB. |
| While inference is behind, a copy is stashed only after 20 times what that costs. | 14%, then 9%; but the third run was seldom behind. | No stashes: a power loss would replay a minute. |

The runs differ in cores, seed and other commits, so neither row shows a change alone, and 4-core nodes were not tried again. Histories of a 48-agent network in virtual time were the same to the byte before and after each change.

**The last run's stalls were not diagnosed.** In the first, up to second 70, other tenants took 2 to 3 of the leader's cores, and nothing moved the lead. In those from seconds 245 and 380, two followers trailed the log by up to 39 s with their cores idle,
and the lead changed three times. The leader sent 114 MB/s through its tunnel, so that is my first suspect. Between stalls the watermark was 2 to 5 s old, and still no fault was named within 15 s. With half the probes lost to the emulator, that says little of the solver.

**Its two false blames**, as far as the history shows:

- A right name was still standing 60 s after its repair. The watermark had stalled for much of that time, and the verdict then went back to undetermined.
- A segment of two links was named, and the fault was on the next link. The router at its end answers from one address, and the one before from the link out. The verdict had been open for a minute before that fault began.

Two more claims were vague. No policer was blamed, though the first run named one loss of 53% before any fault.

**Not run:** a power loss on this build, the loss of two nodes, a whole provider's failure, 20M results/s with faults, `lab run --nodes 5` in real time, 100 or 1,000 machines, and turns against the first release.
The next run needs more emulator machines: ten carry the steady probes, but with trials on top one pair of them fell behind in both long runs that reached the faults with a sound solver.

## Saving results, against the first release

Run in turn with [the manual's](../docs/performance.md#saving-results), three times each.

| c4e8eda | 2M results/s | 20M results/s |
| --- | --- | --- |
| results/s taken | all | 18.3M to 19.8M |
| CPU-s per million, all nodes | 0.69 to 0.79 | 0.43 to 0.50 |
| acknowledgement, p50 | 12 to 13 ms | 220 to 272 ms |
| acknowledgement, p99 | 23 to 24 ms | 270 to 329 ms |
| from then until a read counts it, p99 | 261 to 262 ms | 0.9 to 1.1 s |

## The classic solver against the first release, without packets

Three runs of each commit, in turn, on a machine that ran nothing else. The command was not recorded, so these figures compare only with each other.

| | f73fa0e | c4e8eda |
| --- | --- | --- |
| results/s taken | 1.93M | 1.93M |
| cores | 4.2 to 4.7 | 5.6 to 6.0 |
| watermark's age, median | 0.54 to 0.71 s | 0.34 s |
| acknowledgement, p99 | 91 to 1,448 ms | 51 to 57 ms |
| memory | 2.4 GiB | 3.5 GiB |

It needs less CPU and memory, but its watermark is older and its slowest acknowledgements are slower.
