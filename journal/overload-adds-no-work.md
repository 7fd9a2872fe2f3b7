# Overload adds no work

**Problem.** At 3,000 agents, 195 controllers in a dry run took a cluster from 1.8M results/s to 0.3M within 10 s. TLS handshakes had 37% of the nodes' CPU.

**Made small.** Five TLS nodes, 240 real agents and 116 controllers, all on four shared cores. That is past capacity before the controllers start, which is the point.

| with the controllers running | 7273763c | shared connections, one shard asked |
| --- | --- | --- |
| new connections a second | 780 to 1,020 | 1 to 14 |
| handshakes, of the nodes' CPU | 41% | under 1% |
| watermark's age | 18 to 24 s, and three status reads of five timed out | 1 to 2 s |
| controllers' complaints | 215 | 0 |

The circle began between nodes, and not with the agents as I had guessed. Each read asked all 16 shards, over HTTP/1 with 8 idle connections a peer. A burst overflowed that pool, and each question to a slow copy was cancelled when its twin answered, which closes the connection.

## Between nodes

- **A larger pool, and never cancel.** Not built. A question that is called off would stay in its shard's queue, and be answered for nobody.
- **HTTP/2 for everything.** Not built. The log would share a connection with snapshots, and agents' connections could no longer be read on a beat.
- **HTTP/2 for questions only.** Chosen. To cancel costs one frame, and takes the question out of the queue. The server prefers HTTP/1.1, so browsers and agents see no change.

## Clients

- A request that has been sent runs to its answer, or for 8 s, though another node has answered or the caller's deadline has passed. It used to get 2 s, or none.
- Second attempts have a budget, but only those in vain count: the first node answered after all, or every node was busy. A plain budget of tokens would be empty just when it is needed, after an outage with a silent node, and acknowledgements would miss their 3 s.
- A 429 says whether it is about one node. To try the next node after every 429 would have 3,000 agents open 12,000 connections whenever backlogs are put off.

## Handshakes

A count of handshakes under way would have to be in the hundreds, since each lasts a round trip of up to 200 ms, and so would not bound the CPU. They are paced instead, before any cryptography, at 400 a second for each core. One that would wait over 2 s fails at once. Nodes name themselves in their hello and do not wait. That is only a hint: a stranger who gives it gains what everyone had before.
The pace has not been tried with a cold fleet of 10,000.

## What a reading costs

With the storm gone, a look at a site of 12 agents and two egresses still took about 22 ms: 16 in the shard, 4 in gob and 1.4 in sorting. For 195 sites that is over 4 cores, and the cluster had about one to spare.

| change | gain by itself |
| --- | --- |
| Ask only the site's shard | 1 question in place of 16 |
| Sum only the prefixes that an egress probes: 600 of 3,400 | 20.6 ms to 10.9 in one process, with the same answer byte for byte |
| Look only after a new cut | none in calm, and most when shards are behind |
| An allowance of 2.5% of the cores, past which a reading lives 2 s, or 3 s for a controller with no moves | a half to two thirds of the looks |

By arithmetic, 195 controllers now take about one core of twenty. The allowance is no hard bound, because a controller withdraws its moves once its reading is 7 s old.
To have shards prepare every site's reading at each cut was not built: both copies would pay, four times a second, read or not.
