# An outside check of the promises and the upgrade, at a08e91ca

This repeats [the last check](promises-with-history-and-partitions.md), with old disks, revocations, imports and a heavier load. The checker is a model that had written none of the product, but wrote three small fixes on the way.

## Method

Three voters and two workers ran with TLS, in a namespace with only loopback. `lab agents` fed them for 340 s from `lab gen --borrow 1`, raised to 8% loss.
About every 20 s some nodes were killed, paused, cut off, wiped or put on an old disk, for 6 to 10 s.

Clients recorded each call and its answer. They read from every node, and replaced the names, the do-not-probe list and targets with weights by site. They also changed windows, retired agents and a site, revoked credentials, and imported each file twice.

| run | seed | results/s | also |
| --- | --- | --- | --- |
| a | 9311 | 3,400 | `close`, twice. All nodes are down for 70 s. Reads go on for 66 s after the agents stop. |
| b | 9312 | 3,600 | The fault is on a way back that no trace shows. |
| c | 9313 | 26,000 | 48 agents. `close`, twice. |

That made 43 node faults, 51,290 reads and about 4,300 confirmed writes.

## What held

| promise | record |
| --- | --- |
| Watermarks, counts and history never go back. | None did. |
| Results count once. | Counted equalled acknowledged, 56 files counted once each, and every audit passed. |
| A confirmed write is not lost, torn, doubled or revived. | None was. Closed verdicts stayed closed, and revoked credentials refused. |
| Nothing is served without a quorum. | Nothing was. The slowest refusal took 1.26 s. |
| Stale reads are refused. | The oldest evidence served was 59.9 s old. |
| The watermark moves within 5 s, and reads are fresh within 15 s of an outage. | At most 1.5 s, or 2.7 s with both workers lost, and 3.7 s. |
| Series add up, alike on each node. | Answered probes equalled the agents' recording at all 24 sites. |
| A verdict within a window does not page. | None did. |
| No false blame or false all-clear. | None in 12 claims. Four of 9 faults had no name in 90 s, and one had a second id that no close explains. |
| Copies agree. | All did, also when run a's log was replayed with a restore of every shard at each 17th cut. |

## What did not

- A first run, at e407942f, found that [a restored solver differed](bugs/restore-dealt-site-weights-again.md). That is fixed.
- A site that was retired just after the long outage stayed in `sites_behind` for 1.8 s. That list seems to follow the watermark, and not the command.
- A trial run whose nodes were starved of CPU served no newer watermark for 67 s. The times need cores to spare.
- I first took run c's series for short at four sites. I had read them 20 s after the end, and shards that large need 45 s. Read again, they were exact.

## The upgrade

Three nodes with TLS and six agents ran each earlier release, with four lists, a repaired fault, a named one and an `undetermined` one.

| from | nodes down | agents | fresh after | cleared after the repair |
| --- | --- | --- | --- | --- |
| a0bae613 | 20 s | New ones take over full spools. | 1.3 s | 6 and 13 s |
| 14f837d | 50 s | The old ones go on for 40 s. | 1.0 s | 5 and 9 s |
| c4e8eda | 20 s | New ones take over full spools. | 1.3 s | 5 and 8 s |

Lists, history and counts were whole, and the audits passed. No open verdict or page ended early. One name was `undetermined` for 3 s.

## A newcomer's start

As a user with no privileges and no caches, on two cores, a clone of e407942f ran the demo, passed `go test ./...`, and built a package whose program ran the demo. The cores were shared, so the README's times were not checked.
The demo of a program from `go install` was spoilt by that load, and said so. `TestInstallsAndRunsTheDemo` covers a clone's program.

## Not checked

There were no full disks, power losses, wrong clocks, egresses or remote write.
