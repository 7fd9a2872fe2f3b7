# An outside check of the promises and the upgrade, at 240534c6

This repeats [the last check](promises-with-weights-and-revocations.md), and looks hardest at three later changes. The checker is a model that had written none of the product, but wrote the one fix below.
All runs shared 10 cores of a busy machine.

## Method

`lab chaos` ran three times, with no violation. The first two runs include power losses, full disks and wrong clocks.

| voters, workers | options | seed | rounds | results | link faults named |
| --- | --- | --- | --- | --- | --- |
| 3, 2 | `--rate 10000` | 122716967 | 38 | 3.3M | 4 of 5 |
| 5, 1 | `--rate 20000 --faults all` | 436595779 | 42 | 111.7M | 8 of 23 |
| 3, 2 | `--rate 10000 --faults pause,pause-all,agent-crash,lost-acks --duration 4m` | 786866363 | 85 | 5.9M | 12 of 13 |

A second checker, which is not in this repository, used only the commands and HTTP. Three voters and two workers ran with TLS, fed from `lab gen --borrow 1`, raised to 8% loss:
`tiny` with seed 10411, and `small` with seed 10412, at 28,000 results/s. Nodes were killed, paused, cut off, wiped or put on an old disk, mostly for 6 to 10 s. Once all were paused for 66 s.

Its clients read from every node, replaced a list, and added and removed maintenance windows. One started 288 agents, each of which sent its first five batches in a random order, and one of them twice.
That made 29 node faults, 49,542 reads, 4,804 confirmed writes, 10.8M results and 114,000 borrowed probes.

## What held

| promise | record |
| --- | --- |
| An acknowledged result survives, and counts once. | Every node's count equalled the clients' own, and both audits passed. |
| Watermarks, counts and series never go back. | None did. The sites' final series were equal on all nodes. |
| A confirmed write is not lost, torn, doubled or revived. | None was. |
| No false blame or false all-clear. | None in 10 claims, of which 2 were vague. Two of 8 faults got no name. |
| Stale reads are refused. | The oldest evidence served was 59.98 s old. |
| A minority that is cut off serves nothing, and refusals take under 2 s. | It served nothing. The slowest took 1.33 s, and 1.60 s in `lab chaos`. |
| The watermark moves within 5 s, and reads are fresh within 15 s of an outage. | At most 3.1 s and 4.9 s. |

| change | record |
| --- | --- |
| Dating an agent's first batches (a463c757) | All 288 links had exactly their 70 probes. |
| A node's own pause is no overload (240534c6) | The second checker's clients got no 429, through 4 pauses of all nodes. The build before it was not run, so this shows no cure. |
| Keeping a loud agent thinned (61e1e1f6) | Twelve honest senders that take no plans sent 2 to 100 probes a record, every 0.5 to 10 s. In 72 runs in virtual time, with and without the change, no verdict, name or clear came later. Fleets that mix them with agents were not tried. |

**Such senders can miss heavier loss**, with or without that change. At 2 probes every 0.5 s, a link that dropped 10% for 60 s got no verdict in 2 runs of 6, and took over 45 s in 3. At 3%, all 6 had one within 9 s. The cause was not traced.

## The upgrade

Three nodes with TLS and six agents ran a0bae613 (7 runs), 14f837d (5) or c4e8eda (2), with four lists, a repaired fault and two that lasted. The nodes stopped for 20 or 45 s.
New agents took over full spools, or the old ones first went on for 30 s.

Lists and counts were whole, no batch was rejected, and every audit passed. Reads were fresh within 5.8 s. None of the 26 open verdicts ended early, and neither did a page.

**The history lost a change**, in 3 of the 7 runs from a0bae613. In the two that were compared in full, it only took away a verdict's `site`. Entries after the last checkpoint were replayed by today's rule, which gives a place in transit no site.
Frequent checkpoints hid that: it showed in 1 run of 5 with one every 50 s, and in both with one every 10 minutes. Those entries now keep their own rule (`TestReplayedAnswersOfVersion3KeepTheirHistory`), and 3 more runs at 10 minutes were whole.

**An open verdict's share of traffic could be far too high.** The larger of two causes is fixed. Each fault hurt about 25%.

| run | runs with a share of 50% to 100% |
| --- | --- |
| From a0bae613 or 14f837d, with prefixes as targets | 7 of 8. In 4 it reached the provider's report. |
| The same, with an address for each target | 0 of 4 |
| From c4e8eda | Not in the one run in which it was read |
| A restart with no upgrade | 0 of 1 |

A handover forgot how many agents probe an address that a search found. Until they were counted again, each shard took its own agents for all of them, so a flow stood for six times its traffic.
`Planner.Resume` now keeps the old count as a floor for 30 s, which is as long as a silent agent counts anyway. The shards' parts of a target's cap do not use it (`TestResumingKeepsTheSharesAndCapsOfFoundHosts`).

| later runs | runs | each run's highest share |
| --- | --- | --- |
| Before the fix | 4 | 65% to 100% |
| Before the fix, with an address for each target | 5 | 25% to 35% |
| With the fix, once from 14f837d | 12 | 24% to 48%, and over 35% in 6 |
| With the fix and the experiment below | 5 | 24% to 30% |

Every audit passed, and no verdict ended early.

The rest is open, and comes when agents restart with new flows. `Desk.look` goes on adding the old flows' shares to their links. The experiment gave no share to a flow that is neither live nor recorded.
It was not kept, since it changes inference outside upgrades too, and no benchmark was run on it. Agents that all restart with new flows after the 30 s also lose their count for about a second. Two of the 12 runs did that, and reached 30% and 32%.

**A name can be lost for a while.** In at least 6 runs a named verdict turned `undetermined` after the upgrade, once for 37 s and once for 55 s. One from c4e8eda lost its name 6 s before the repair, so the provider's report lacked its 2.6 minutes.

## A newcomer's start

A user with no privileges and no caches ran both of the README's commands in a clean clone, on two cores. The modules were fetched first, in 8 s, so that the rest could run with only loopback.
The demo took 2 min 18 s, and named the right link after 14.9 s. `go test ./...` passed in 8 min 6 s, where the README says about 7.

## Not checked

There were no egresses, remote write, revocations, closes by hand or windows that hold a fault. Neither the package nor `go install` was tried, and nothing ran on several machines. The fault runs were not repeated after the fix.
