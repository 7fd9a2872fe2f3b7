# Series that outlive the log

**Problem.** Nobody could ask what happened to a prefix last Tuesday. A shard holds two minutes of counts, and the log is trimmed within a day, so whatever holds 35 days is the only copy.
It must survive the loss of a minority, count nothing twice when a shard moves or a node replays, and hold up no verdict.

## The size

A Kestrel map has 1.85M flows, 400,000 prefixes and 260,000 links, and takes 2M results a second. Each of 16 shards sees about 150,000 of those series, so one step is 2.4M rows before they are merged, and 660,000 after.
Thirty-five days of 10-minute steps are 3.3 billion points. All wall-clock and CPU figures below are from a machine with a load average of 30 to 45.

## Who sums, and how it reaches every node

| option | why not, or why |
| --- | --- |
| Every node sums the batches | It needs every flow's path, which is the whole map on each node. |
| A shard's hosts store its series | Two copies do not survive two of five nodes, and a move would carry gigabytes. |
| The leader polls the shards' counters | A poll that is lost with its leader is lost or repeated, and a backlog would count under the wrong time. |
| **Shards put sums at the end of their reports** | The fence already takes each report once. Nodes read the tail without decoding the report. |

Every row is a sum to be added, so no total depends on when it is given out. That let the work be spread over 40 s of each minute, and makes a backlog or an import no special case.
A result touches only one sum beside its flow. Two tables take even and odd minutes in turn; with one, all flows would pay their 18 rows in the minute's first two seconds.

A handover drops the reports that the log has not taken. So a shard keeps each block until it sees it in the log, and gives the rest out again.
My first test of that passed with the rule taken out: its handovers came just after the reports had been logged. Now it commits the cut and the handover back to back, and without the rule one link has 976 probes of 4,724.

Steps of 10 s would cost six times the rows, an estimated 4.5 MB/s of a 15.5 MB/s log. Steps of a minute would hide a 30 s fault on a small fleet. So a shard chooses by its size.
Each period notes how many probes it holds, and a level is used only where it holds as many as the next coarser. That one test also covers expiry, and a late result that revives an expired period.

## The store

| store | build on 2 cores, after the standard library | |
| --- | --- | --- |
| Pebble | 26 s, and 26 s more for its C zstd when cgo is on | As far as I know its design, a failed write of its log or manifest is fatal, and a node must outlive a full disk. |
| Prometheus's TSDB | not built | A sample cannot be added to, and 16 shards and any backlog add to each. |
| **bbolt** | 0.8 s | It has no checksums, and its file never shrinks. |

Only bbolt was built into the product, so this is no comparison of speed. The layout is by time first: a bucket for each period, whose rows are packed in sorted chunks of 4 KiB with a checksum.
By series first, each minute would touch 660,000 places. By time first, a chart costs a seek for each point, a period is dropped or copied whole, and all prefixes within a /16 lie together.

## Catching up

Each addition has a stamp and names the one before. The file takes one only if it follows its own stamp, in the same transaction. Stamps are cluster times and not counts, so a file from a history that was given up does not fit by chance.
A node that cannot go on sends the stamp and total of each of its periods, and gets those that differ. The same exchange serves a wiped disk, an old one, a damaged period and another history, and can be broken off anywhere.
A checkpoint waits up to 10 s for the file, since a restart replays only what follows the checkpoint.

## Measured

| for a minute at Kestrel load | CPU-s | cores in a cluster of five |
| --- | --- | --- |
| One copy of a shard, by its profile | 0.8 | 0.43 |
| The same, trying each link's last row before its map | 0.6 | 0.32 |
| The file, with a map of rows for each level | 12.6 | 1.05 |
| The file, sorting each slot's rows once by their first 16 bytes | 3.5 | 0.29 |

I had guessed 100 ns for a row in a map. With 660,000 string keys it was nearer 800 ns, nearly all of it waiting for memory.
In three runs each, a shard's median cut went from 3.7–4.3 ms to 7.0–10.4 ms, and its p99 stayed within the noise: 63–83 ms and 45–82 ms. The whole minute went from 3.1–3.5 s to 3.6–5.0 s; the worst of those would be 1.0 cores.
Those runs were before the change for links. A shard logs 2.8 MB a minute.

**The benchmarks flatter it.** Five nodes at Kestrel load, before either change, spent 2.3 of 15.2 cores on history, or 15%: 1.66 on the files and 0.65 in the shards, where the benchmarks said 1.05 and 0.43.
Scaled by what each change gained, that is now 0.46 and 0.49, or 7%. The cluster has not been measured again. The shards' sums took 0.85 GB of heap over the five nodes.

A period takes 9.9 MB for a minute and 13.4 MB for ten, which is 20 bytes a row where I had reckoned 13: each row repeats part of its key. That makes 96 GB for 36 days.
With three days stored and nothing cached, 432 points took 174 to 189 ms, a /16 took 343 ms, and 0.0.0.0/0 was refused in 180 ms. Thirty-five days were not stored, for lack of disk; 840 hourly points would take 0.35 s at that rate.

`lab chaos` now holds every node's series to the marked probes. In its first run, after 38 rounds of faults, all four nodes had exactly the 895,087 that were sent.

## Left

- A trace that comes after results of its time moves them in the links' totals, but not in the series.
- A copy that bad memory has spoilt may have logged sums before it is overruled. They stay.
- A link's `near` is matched by today's aliases, so one that has left the map is found only by the address that it had, or by `far` alone.
