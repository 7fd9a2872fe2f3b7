# Saves that stream, and come seldom

**Problem.** On five 4-core nodes at 2M results/s, 636a9491 collapsed with up to 16 GB a node. Heap profiles at second 280 summed to 29.4 GB, and 7.8 GB of that was snapshots: 4.6 fetched, and 3.2 being packed or kept.
A checkpoint took 40 to 73 s and the next began at once. Stashes were 62% of the packing, as a copy was stashed after twice its cost.

## Where shards wait

A checkpoint's entries come before its shards, and its header names the last entry. Neither is known until the last shard has come.

| option | |
| --- | --- |
| A new layout, with the shards first and the header patched | It writes each byte once. But every start would read past all shards for the state, and a fetch that breaks off must be unwritten. Not built. |
| A file for each shard, and no whole checkpoint | Raft sends a checkpoint to a node that is behind, and trimming, salvage and `audit` all rest on one index. Not built. |
| **Temporary files, and the same layout** | Shards are written twice, which costs a node about 2 CPU-s a GB. Each file is deleted as it is copied, so a full disk needs no more room than before. |

A new copy loads from its twin's socket as the twin packs, so a move needs no disk. A rebuild reads its checkpoint twice, shards first, and keeps neither the shards nor the entries.

**Wrong guess.** That a snapshot streams once it is given a writer. Its tables did. But all its maps and lists were one record, which was built whole, compressed whole and copied again by gob.
That record was 70% of the time spent in writing, and a quarter of that time only grew buffers. It now goes in pieces of 256 KiB.

## How often

Nodes chose their periods by their own times, so they often missed each other and a shard was packed again. The period now follows the size, which all share: a second for each 8 MiB, up to `--checkpoint-interval`.
A full-size cluster's 1.3 GB thus waits 2 minutes. Five would save a little more CPU, but two periods of log are kept, which is 12 GB, and a lost solver replays no faster than it solves.

A slow stash waits for 40 times its cost, and is left to the copy that does not speak. Stashes of up to 150 ms keep their rule, and with them small clusters' times.
The price is at full size: after a power loss the solver may repeat a minute of work, where it was seconds. That has not been timed.

## Measured

Three nodes and their load shared three cores: 240 agents, 120,000 results/s, 150 MB of shards. One run each, with a profile of 120 s, on a busy machine.

| | 636a9491 | after |
| --- | --- | --- |
| packing, CPU-s | 12.3 | 2.7 |
| copies' pauses, CPU-s | 4.4 | 1.1 |
| fetching, serving and writing checkpoints, CPU-s | 1.6 | 2.2 |
| the nodes' peaks, MiB | 1,449, 1,533, 1,670 | 1,082, 1,277, 1,370 |

At full size, with other changes too, snapshots no longer showed in the heap. A window of 25 s that held a checkpoint had 1.1 cores of saves and moves, and one without had 0.35. That is about 0.5 over a period, against a budget of 0.3.

## What the first run at full size showed

Of three checkpoints, one failed after 90 s and one took 50 s. One node never began any.

| cause | change |
| --- | --- |
| A snapshot waited for the end of its copy's queue, and the solver was over 20 s behind. My first version even waited twice. | It needs only the checkpoint's first entry, so it goes ahead of the rest. A shard that only took long is asked again. |
| Found in reading: nodes could check a snapshot against their last 131,072 entries, which there is 8 s. | They keep two minutes, in 32 MiB. |
| The slow node was probably late at every period's first cut, and so skipped it. | One that is overdue starts, unless the node's link is what is slow. |

In a later run of 400 s, all five nodes saved all seven checkpoints. Those of 0.7 to 1 GB took 24 to 37 s under load.

## Left

- Entries are 40% to 70% of the work of writing a checkpoint, since they pile up while shards are fetched. Fetching all 17 at once would cut that, but would take most of every node's cores for some seconds.
- Where the spare copy is on the leader, the one that speaks is packed, to [spare the leader's link](bugs/checkpoints-across-regions.md). Its twin speaks after 0.2 s.
