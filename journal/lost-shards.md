# Getting a lost shard back

## The question for several machines

**At Kestrel load, when two of five nodes are killed, how long does the watermark stand, and can the three that are left go on?** One machine cannot carry 3,000 real agents beside five nodes, so these runs had the [usual thirteen](where-the-time-goes.md).

## The problem

The leader and one more were killed at second 300. They held both copies of only one site shard.

| seconds after | |
| --- | --- |
| 0.6 | A new leader. |
| 6.4 | The dead nodes lose their copies, and 15 shards start to load at once, on nodes with no core or memory to spare. |
| 10 to 21 | The twins arrive, though nothing waited for them. |
| 31 | The one shard that everything waited for is rebuilt, from a checkpoint and its log. |
| to the end, at 115 | Copies fall behind and load again. The watermark was up to 50 s old, and still 26 s at the end. |

The scorer charged about ten names that were read a minute or more after their repairs. So a slow recovery is a wrong answer too.

## Site shards

| option | cost in calm | |
| --- | --- | --- |
| A third running copy | 2.3 cores and 8 GiB more, by the cost of the second | Not built. The cluster has neither. |
| Fixed pairs of hosts | None | Not built. Five nodes need at least three of the ten pairs, and each then holds more to lose. |
| Checkpoints every 20 s | Every node fetches and writes every shard, which takes 25 to 45 s now | Not built. A rebuild would also still apply the whole log, on one core. |
| A file for each shard, with the log trimmed behind them | Less than now | Not built. Each node's checkpoint is whole so that one survivor can recover a cluster. |
| **A standby: a snapshot on a third node, and that shard's items since** | 1.2 cores if refreshed after 2.5 s of work | Built, and then set to 5 s. |

Two lost nodes leave either a copy or the standby. It is called as soon as both hosts seem down, where a busy cluster otherwise waits 5 s more. It loaded in 0.4 to 2.9 s.

**Standbys slow the main job.** On the same machines, with nothing else changed, the last shard's report took 0.71 s in place of 0.43, and the nodes 14.2 cores in place of 13.8. The two windows had different faults open.
That is why they are refreshed half as often as at first. The first two runs below that have standbys were made before that change, and so was the first with the skip.

## The solver

Its snapshot is 400 MB, and it replays about as fast as the log grows, so a standby would not do.

| option | |
| --- | --- |
| Replay from the checkpoint, as before | Up to 2.5 minutes of log. It gains a tenth of a second in each second. |
| Start afresh from the open verdicts | It answers nothing for 20 s, and has lost the routers and their limits. |
| **Load the checkpoint, skip the log, and hand over** | This is the path of an upgrade, so it needed little new code. |

The price: a fault that began and ended in the skipped time is never shown, and `audit` reproduces no answer from the handover to the next checkpoint.

## Twins, and the lead

Lost twins now come back last, one at a time on each node, and while a member is down only where there is room.
An election made a solver's node the leader, and placement then moved the solver: a third copy of 3 GiB, for 31 s, in the midst of the failure. The lead now moves instead, 15 s later, which takes 40 ms.

## Measured

One run each, on different machines. Each build has the changes of those above it, and the later ones have a [cheaper solver](dense-lanes.md) too.

| killed | build | site shards that lost both copies | until the watermark passed the failure | its age afterwards, on three nodes |
| --- | --- | --- | --- | --- |
| The leader and one more | Before | 1 | over 45 s | 26 to 50 s |
| | Standbys, and twins last | 4 | 19 s | 12 to 25 s, with four changes of leader |
| | [The kernel's timers](timers-and-the-collector.md), and the solver stays | 4 | about 15 s | 2.6 to 4 s |
| | Standbys dealt in turn, and three cores kept for the solver | 2 | 9.7 s | 2.6 to 4.6 s |
| The solver's two | With the skip | 0 | 23 s | 3 to 7 s |
| | The last above | 1 | 21 s | 4.5 to 6 s |

**The promised 5 s is missed in all.** For site shards, 1.4 s go to noticing, 1 to 2.5 to loading, and the rest to the replay and to the solver's first step, which has all the evidence since.
For the solver, 6.4 s go to the wait for its nodes, 4 to 8 to loading, and 8 to 11 to the handover, in which every shard tells all that it knows.

## What else was tried on those machines

| fault | outcome |
| --- | --- |
| Two nodes return, one with an empty disk | The empty one took 25 s to join. The lead changed three times, twice since commits had stalled. The watermark was 6 to 13 s old for two minutes. |
| Two nodes return with their disks, on a later build | The lead stayed. The watermark was 4 to 6 s old for a minute. |
| A solver's node is held to one core for 90 s | It lost its site shards and agents. The watermark was 5.5 s old at p50 and 9.2 at p99, where the goal is 2. The other solver was on a slow machine too. |
| All five are killed, and start again with cold caches | **No ruling in the 55 s that were watched,** so reads were refused as stale. Stashes were up to 80 s old, and a node applies the log since its checkpoint before anything. |

In the second and third, the solver rested for half of each step so that a slower twin could catch up, and it never did. It no longer waits for such a twin. A running solver that is far behind now skips too, once no twin rules.

The [manual](../docs/performance.md#failures-at-kestrel-load) has one more run with all of that, on other machines. The slow node's watermark fell from 5.5 s to 2.8 at p50, and the restart of all five took 42 s.
For a power loss the next step is to keep each standby's snapshot as its packer's stash, and to save the replicated state as often.

## Wrong guesses

- **That room for twins should always be rationed.** A cluster that was 60% busy then never got them all back after a restart. The [check](checking-lost-shards.md) found that, and twelve more.
- **That the solver was rescued only when it hung.** One long step, while the map was filling, earned it a third copy that took 21 s to load. A busy one now has over 20 s.
- **That a running solver could go by its time alone.** It has none after a handover, so it would have skipped again for ever. That was found before it reached any run.

## The fleet lost half of its probes after a skip

A run with a partition never got back to its load: 1.9M results/s before, 1.2M after, and 0.8M by the end, with nothing thinned. An earlier run had the same step when its solver skipped, and I had looked only at its watermark.

| tried | |
| --- | --- |
| A handover in virtual time, with 240 agents | No fall. |
| Killing the solver's two nodes at full size, with the planners' sums printed | No fall, but that solver replayed and did not skip. |
| Reading how a planner resumes | The cause. |

The centre sent every share of every target at the first cut, but deals only 150 agents a cut. A shard drops its share of a target that none of its agents holds, and nothing told it again. Its agents then kept to the small part that a shard may take unasked, and spent the rest on their peers.
Shares now go with each deal. With 1,200 model agents the fleet fell from 44,050 probes a second to 22,792, and now stays within 2%. Every upgrade hands over in the same way, so any fleet of some hundreds would have met this.

The old test had 450 agents, which are dealt before the first sweep, and asked only that no cap was passed.

## Partitions, bad links and lost power

One run of seed 1043440, before that fix, on disks of 8 GiB that were too small for the history. From the partition on it had about 1.1M results/s, so the later rows are easier than they should be. All 966,060,758 acknowledged results were counted.

| fault | the watermark's age, sampled every 10 s |
| --- | --- |
| The leader and a solver's node are cut off for 40 s | It passed the failure after 21.5 s, and was up to 12 s old as they returned |
| One node loses 2% of its packets for 60 s | Up to 4 s |
| One disk is held to 40 MiB/s for 50 s | Up to 6.5 s, just afterwards |
| A node loses power, and returns with an empty disk | Up to 4.6 s. It had its checkpoint in 15 s. |
| All lose power, with unsynced writes dropped | No ruling until 59 s after they started, and reads were refused as stale |

It named 223 of 300, with 10 false blames. Nine were names that outlasted their repairs across the power loss.

## With that fix

The [manual's run](../docs/performance.md#failures-at-kestrel-load) skipped twice, and took 1.3M to 1.7M results/s afterwards, as it had before. Hosts took up to 2.6 of 8 cores from its agents' machines throughout.
Its times are worse than the run before it: 32 s where that had 20, and 60 s where it had 42. The recovery code is the same, and the machines are not. I did not find how much of the difference is theirs.

**A skip makes false names.** A solver that resumes gives each name 60 s to be proved again. Sixteen faults that were repaired around the two skips were still named 30 s or more afterwards.
*Try first:* let an inherited name fall to `undetermined` as soon as its own flows are well.

With voters 40 to 150 ms apart, cutting off the leader's region stopped the watermark for 12 s. An earlier build had not recovered from that at all. But the term rose by 9, and the watermark was 8 to 28 s old for 90 s after the region returned.
