# What a batch costs

## The problem

At Kestrel load, taking batches cost five nodes 2.1 cores against a budget of 0.8, and the log 1.6 to 2.2 against 0.7. Agents sent 12,500 batches a second.
`BenchmarkSave` had neither TLS nor the asking for plans, and posted half as often. It now has a case with all three.

## Why agents send so many

An agent sends every 500 ms, every 250 ms while it has orders, and every 100 ms for 2 s after a new one. It hurries only once its last batch is acknowledged.
The plan was to hurry only the batches that hold ordered results. So I counted, in virtual time, with 240 agents and eight faults, over 30 s of that run:

| of 71,009 batches | share |
| --- | --- |
| within 2 s of a new order | 90% |
| with an ordered trace | 9% |
| with no ordered result | 0.6% |
| with an ordered probe that was lost | 23% |

Each agent's orders changed at nearly every cut. **So that rule would save under 1%, and it was not built.** Real agents sent only four a second because the solver was slow. With a quicker one they sent 5.3, and the limit is ten.
Hurrying only for losses would save most, but a trial needs the answered probes too, and each batch also fetches the next orders. That trades the trip for CPU. What is left is the cost of one batch.

## What was changed

| change | why | by itself |
| --- | --- | --- |
| A lane for batches, beside `net/http` | For each request `net/http` starts a goroutine to notice a hang-up, stops it, and makes a context and several maps. | Nothing that the totals below can show. 7% once agents have moved. |
| Agents move to a host of their shard | Three batches in five needed a plan from another node. Bundles go every 10 ms between each pair, so that was 2,000 requests a second at any load. | 16% |
| A flat table of the flows and links seen | Real nodes spent 0.35 cores on look-ups in one Go map, while agents were still mapping. | `BenchmarkSeen`: 57 and 63 µs a batch, then 15 and 15. |
| Fewer copies of an entry, no search of the lists for it, and no regular expression | They were in the profile. | About 0.01 to 0.03 cores each there. Too small to time. |

`BenchmarkSave` with TLS, at half of Kestrel's agents, with five nodes and the load on three cores of a crowded machine. The four builds ran in turn. The figure is all the nodes' CPU, the log's too:

| µs a batch | three runs |
| --- | --- |
| neither of the first two changes | 322, 297, 312 |
| the lane alone | 311, 344, 313 |
| moving agents alone | 266, 268, 249 |
| both | 243, 257, 232 |

**The lane gains less than I expected,** which was a tenth of the total by itself. Three rounds at a lighter load and the lowest priority showed no gain from it either, with or without the move.
Profiles of three further pairs put taking batches at 0.30, 0.32 and 0.29 cores without it, and 0.25, 0.24 and 0.24 with it, but the log's part varied by more than that.
**It was taken out again.** At best it saved 0.2 of 13 cores, none of them the solver's, and it was a second reader of HTTP on the one port that agents can reach. Its own test also failed once by a race. The code is in e2bda77d and 7aaacc52. The full-size figures below were taken with it.

**The lane** took a connection over once it had posted a batch, and called the same handler. It knew one exact form of request, and gave the connection back unread for any other.
A framed stream would cost about the same, since what remains is the read, the write and TLS. It would help only new agents, and need its own failover, proxies and tests.

**Moving agents** has two traps. If all went to the copy that speaks, a restarted node would never get its agents back. So they are dealt by hash to both hosts.
That puts half of them on the slower twin, where a fifth were. So a copy that trails by 250 ms now asks its twin for plans, where it used to give its own for 3 s.
Also, a client that is over 200 ms away tries the other nodes every three minutes, and then stayed on the last for a minute. It now goes home as soon as none has proved quicker.
Workers are not named as homes: two of them would get the whole fleet.

## At full size

Cores in all, from profiles of five 4-core nodes with 3,000 real agents. Each column is one run on its own machines, with other changes too. The first is from an earlier study, whose parts may be cut a little differently.

| | 636a9491, without surveys or history | now | budget |
| --- | --- | --- | --- |
| batches a second | 12,500 | 15,800 | |
| taking batches, and plans | 2.1 | 1.27 | 0.8 |
| that for each batch | 168 µs | 80 µs | |
| the log | 1.6 | 1.19 | 0.7 |

**Both budgets are missed.** Both profiles are now flat:

| taking batches | cores | the log | cores |
| --- | --- | --- | --- |
| reads and writes, in the kernel | 0.26 | applying, on five nodes: mostly cache misses on each agent's records | 0.40 |
| admitting, and waiting for the commit | 0.13 | writing and syncing | 0.27 |
| decoding and checking | 0.12 | receiving | 0.25 |
| the answer, and its TLS | 0.10 | sending | 0.23 |
| plans | 0.16 | proposing | 0.04 |
| handshakes | 0.04 | | |
| a dozen smaller parts | 0.46 | | |

The log's cost is five copies of about 30 MB/s, and of 16,000 entries a second. To halve it takes fewer bytes, one entry for a beat's batches, or fewer nodes that apply them.

## Weighed and left

| | would gain | why not |
| --- | --- | --- |
| Decoding Raft's entries by hand | about 0.04 cores, by the profile | A second codec. |
| One system call for a message's TLS records | under 0.1, on the leader | It needs a layer under TLS that the stream controls. It is the next to try. |
| Resuming TLS sessions | about 0.02 | Handshakes took 0.3 to 0.5 cores only in a collapse. |
| A beat of 20 ms | about 0.25, by the fixed costs | A cut passes through the log three times on its way to an order. |

## Raft's own traffic

Heartbeats already had their own stream. But one goroutine both ticked and flushed proposals, and it judged those under a lock that shards and readers share. A test that holds that for 2 s lost the lead. The two are now apart.
No run showed this to be the cause: each change of leader that I read followed a stall of the leader's whole process, or an applier that was 3 s behind.

I also tried to have the kernel favour the log's threads, with five nodes on three cores and a busy loop in each. One run each, on a crowded machine:

| | acknowledgement, p50; p99, ms |
| --- | --- |
| no busy loops | 12; 24 |
| busy loops | 16; 41 |
| those, and a slice of 100 µs for every thread | 14; 34 |
| the loops at nice 5 | 23; 57 |
| the loops in the idle class | 116; 564 |

Busy threads alone add only 4 ms, and a lower priority made it worse, perhaps since Go must wait for every thread to collect. Three repeats of the short slice were spoilt: setting it also resets the thread's class, so the nodes starved the load. None of it was kept.
