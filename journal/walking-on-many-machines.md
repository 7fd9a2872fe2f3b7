# Many machines share tokens, and not routers

**Problem.** One machine cannot carry the rig beside its nodes. [Router processes](tunnel.md) can use several, but a round trip crosses between ten of them 6.4 times, and more often as they grow.
At Kestrel load each machine sent 100 MB/s, and no run was clean.

## Options

The whole route table is 122 MB, so every process can have it. Only what the network remembers needs one home.

| option | between machines | |
| --- | --- | --- |
| Divide the routers | every packet, several times: about 500 bytes a probe | Stays, for the demo and for outside tools. |
| Send a packet to the owner of each limit that it meets | whole packets | Not built. The packet would go on from there, and meet a listener or an asker's bucket in the wrong process. |
| Keep the packet, and ask the owner for a token (**chosen**) | 9.2 bytes a probe, with five machines | |

NAT bindings, listeners' connections and askers' buckets all go by the source address. So a packet is walked by the process that has its source's site, and those need nothing new.
A packet with a borrowed address is handed to that process before its first hop, and one for another process's agent after its last.

A lane is not stepped again until its tokens are answered. I first meant to let answers come whenever they did, and count the late ones. But a hop's check waits only 150 ms beyond its round trip, so a slow machine could have made loss.
Now it only holds agents up, which is measured. The calls are `net/rpc` over TCP; the tunnel's reason against TCP was twenty crossings in a round trip, and here there is usually one.

The test is equality: three processes give the same bytes at the same nanoseconds as one walker, with every kind of bucket short, NATs, and borrowed addresses.

## Measured

Processes on four cores of a very busy machine, one run each: 240 cold agents at 240 sites, at most 300 probes a second each, on a network of 9,332 routers. No packet was late.

| processes | cores each | kB/s that each sends |
| --- | --- | --- |
| 1 | 0.79 | 0 |
| 2 | 0.54 | 102 |
| 4 | 0.34 | 89 |
| 8 | 0.20 | 62 |
| 16 | 0.16 | 55 |

Both fall, but less than in proportion. A lane calls each other process up to 40 times a second, however few agents it has, and at this small load those headers soon outweigh the tokens.
At Kestrel load four machines sent 3.8 MB/s each, and five 3.4 MB/s on 3.9 cores each.

Kestrel has 60 lanes, so beyond about 60 machines I expect each one's calls to grow again. A thousand would need tokens gathered through a tree, or router processes.

## The question for a hundred machines

Processes on one machine share its cores and have no network between them. **With one load on 10 and then 100 one-core machines, do each machine's CPU and traffic fall, with tokens and with router processes?** Only if 100 run clean do 1,000 follow.

The load was 1,200 cold agents at 50 packets a second, on a Kestrel network of 9,615 routers, for 90 s. Each cell is the mean of one run, with the busiest machine in brackets. Traffic includes headers and the batches to one node.

| | tokens, 10 | tokens, 100 | routers, 10 | routers, 100 |
| --- | --- | --- | --- | --- |
| cores of our processes | 0.32 (0.37) | 0.20 (0.22) | 0.37 (0.44) | 0.17 (0.24) |
| with the machine's own network | 0.65 | 0.64 | 0.65 | 0.39 |
| MB/s sent | 0.70 (0.72) | 0.50 (0.56) | 10.4 (14.3) | 1.6 (5.6) |
| bytes of tokens and handed packets, for each probe | 24 | 155 | | |
| late packets, beside about 4.8M probes | 0 | **2** | **28,866** | **1,594** |

Counts were exact in all four. Both costs fall, but only the routers' traffic falls nearly in proportion. With tokens each machine calls 99 others at every step, as feared, so it sends more packets than with ten.
Neither run of 100 was clean, so **1,000 were not run**. Hosts took up to half of a machine's one core, which may be the cause.
