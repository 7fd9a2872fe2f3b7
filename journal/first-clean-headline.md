# The first clean headline

## The question for several machines

Every run at Kestrel size on 32 cores was spoilt by its rig, which had 12 of them ([the runs](rig-in-one-process.md#at-kestrel-size)). The one that was scored had 6 false blames.
**With a rig that has enough cores not to spoil the run, what do five nodes of four cores do at 2M results/s, and are those false blames real?** The same is asked with a third of the sites borrowing addresses.

The rig needed 9 µs a probe when warm, which is 18 cores, and twice that when cold. Machines come with at most 8 cores, and their network's tunnels take about one.
So the smallest cluster that answers it is four machines of 8 cores for the rig, and five of 5 cores with each node held to 4.
That proved one machine too few. The first run was stopped after 530 s, with 1,999 packets late and one machine's agents losing 2.8% of their time. The two below had [five for the rig](walking-on-many-machines.md).

## The runs

Commit a6c156f1, with print statements added to time each stage. The scenario is `lab gen --size kestrel --faults 300 --gap 1 --hold 90 --warm 100 --decoys 1 --seed 965776531`.
It lasts 886 s, with 35 faults open on average and 70 at most. Nodes had TLS and `--retain 3m`. Each column is one run. The hosts took 0.05 to 0.3 cores from each node on average.

| from the first fault on | no borrowing | `--borrow 0.33` |
| --- | --- | --- |
| late packets; agents' time lost | 0; 0.6% | 0; 0.6% |
| results/s | 1.77M | 1.76M |
| named in 90 s, of 300; as one link; in 15 s | 212; 164; 12 | 215; 177; 6 |
| the same, of 214 on open links | 173; 131; 9 | 175; 139; 5 |
| p50 to verdict; on open links | 40 s; 35 s | 47 s; 43 s |
| false blames; their ids | 40; 15 | 25; 9 |
| false all-clears; faults with a second id; still open 60 s after the repair | 0; 5; 3 | 1; 9; 8 |
| watermark's age, p50 and p99 | 6.7 s, 14.8 s | 6.3 s, 14.8 s |
| acknowledgement with its round trip, p50 and p99 | 172 ms, 542 ms | 162 ms, 586 ms |
| the nodes' cores; CPU-s per million; largest node | 15.2; 8.6; 9.5 GiB | 14.7; 8.4; 14 GiB |

**3,000 agents at 667 packets a second cannot make 2M results/s.** Resets, traces and witnesses come out of the same budget. About `--rate 760` would.
In the second run the cluster counted exactly the 1,530,330,311 results that agents saw acknowledged. I did not check the first.

Borrowing gained little that one run can show. Only 0.1% of probes had a borrowed address. I had expected direction to be the limit, as it is with 48 agents; here time is.
With at most 25 faults open the p50 was 31 s, and with over 40 it was 48 s.

## The false blames are real

| of the 40 | cause, from the emulator's truth |
| --- | --- |
| 25 | A silent router sprays packets over two links to another, and one has a policer of 2,000 a second. Loss levels off under 50%, and what passes still grows with the load. It hides behind many pairs of addresses, so a trial sees little of its load. |
| 10 | A policer of 2,000 a second on an open link. |
| 2 | A name that stayed for over 60 s after the repair. |
| 1 | The link before the faulty one, named just after the repair. |
| 1 | A right segment, narrowed to the wrong half between routers that answer from their way out. |
| 1 | A stretch that holds the fault, but calls a rationed router silent. |

The first shows with 60 agents in virtual time, on the same network with fewer prefixes and that one policer. With borrowing, 24 of the 25 include a policed link.

The fleet offered dozens of policers two to fifteen times their rate for minutes, and did not back off. Several sat near 1,700 a second, and went to 5,000 within 20 s of first filling. It looks as if our own response to the loss keeps them full.
[The emulator's policers were also unfair](even-policers.md), which was fixed before these runs.

## A trip takes 8.2 s

Means without borrowing. The floors are estimates.

| stage | before any fault | with faults | floor |
| --- | --- | --- | --- |
| A probe's timeout, and the wait for its batch | 0.37 | 0.36 | 0.25 |
| To the cluster and back, with the commit | 0.22 | 0.19 | 0.11 |
| The wait for a cut, half their interval | 1.07 | 1.00 | 0.06 |
| The cut's commit | 0.06 | 0.05 | |
| Until the last of 16 reports is in the log | 1.56 | 1.28 | 0.04 |
| Until the solver's ruling is in the log | 2.39 | 4.60 | 0.08 |
| of which its queue; its work; the commit | 0.6; 1.8; 0.2 | 2.5; 1.9; 0.1 | |
| Until a shard has obeyed | 0.34 | 0.56 | 0.01 |
| The wait for the agent's next batch, which fetches the order | 0.14 | 0.13 | 0.04 |
| **in all** | **6.2** | **8.2** | **0.6** |

At 4.3 trips to a trial that is 35 s, which is the p50 on open links. The solver needs as long for a cut in calm as with 35 faults open. So its work is not the faults; the full policers are the likeliest cause.

## Where the nodes' 15.2 cores go

From three profiles of 30 s on each node. Rows overlap a little.

| | cores | the most of it |
| --- | --- | --- |
| solver, both copies | 3.1 | `trial.look` 2.4: `eliminate` 0.67, `claimOf` 0.52, `wasFault` 0.41, `rivals` 0.41 |
| history | 2.3 | the archive 1.7, on maps and sorts of strings; rollups 0.65 |
| HTTP and TLS | 2.0 | 13,400 batches a second, of 130 results each |
| panels | 1.8 | `Desk.Report` 1.0, `Desk.Obey` 0.5 |
| counting | 1.7 | `Tally.owe` 0.66 |
| ledger | 1.4 | |
| planner | 1.4 | |
| collector | 1.0 | 2 GB allocated a second |
| snapshots | 0.9 | a checkpoint takes 25 to 30 s |

Live heaps were 2.2 GB, and 3.5 GB with a solver. Of the 13.8 GB in all, snapshots being made or fetched held 2.3, history 1.1, and the solver's `number` and `rival.join` 0.85.

## The plan, in order

Gains are estimates.

| | change | seconds of a trip | why |
| --- | --- | --- | --- |
| 1 | Find what the solver is trying in calm. Remember a full policer, and probe it less. | not known | It is also 35 of the 40 false blames. |
| 2 | Get the solver's work under two thirds of a cut's interval: look again only at trials whose counts changed, and index `wasFault`, which is a nested scan. | 2.5 of queue, then up to 1.8 of work | It works 1.9 s of every 2.0, and cuts cannot slow further. |
| 3 | Give the solver its cores. | part of 2 | Its two nodes use 3.2 cores, of which it has half. |
| 4 | Count batches as they come, and take rollups and planning off the way from cut to report. | 1.0, and 0.5 of obeying | All shards work 0.6 s at the same moment, six or more on four cores. |
| 5 | Cut every 250 ms, once 2 and 4 allow it. | 0.9 | Work that is done for each cut must first stop growing with their number. |
| 6 | Give the archive numbers for keys. | none directly | 1.7 cores. |
| 7 | Hurry only the batches that hold ordered results. | none directly | Agents send 2.2 times as many as in a fleet with no orders: about 1 core. |
| 8 | A checkpoint for each shard. | the tail | 0.9 cores and the peaks of memory. The wait to obey is 5.7 s at p99, which I have not tied to them. |

## Once more, after the fixes

**Do the false blames at policers stay after the latest fixes, and what do the nodes do at a true 2M results/s?** That takes `--rate 760`. Five machines would then be about as busy as the four that spoilt a run, so the rig gets six.

**That run, of 6a482824, was spoilt.** Its machines had an older processor, and their hosts came to take three to five cores from two of the rig's. Agents were held up again and again from 150 s on, and I stopped it at 460 s. It was not scored.

| | a6c156f1 | 6a482824 |
| --- | --- | --- |
| results/s before the first fault | about 1.8M | about 2.0M |
| verdicts before the first fault | 1, and 2 with borrowing | 0 |
| watermark's age then, p50 | 5.0 s | 5.8 s |
| the solver's work for a cut then | 1.8 s | 1.9 s |
| history's share of the nodes' CPU | 15% with faults | 10% before them, and 14% in the spoilt part |

No name in those 460 s gave a loss over 6%, as most of those at policers had. Two unnamed verdicts gave 23% and 29%, where every link's fault was 3%; I did not find their cause.
The cluster was then getting half of the results or fewer, so the question is **still open**.
