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

Kestrel has 60 lanes, so beyond about 60 machines I expect each one's calls to grow again. A thousand would need tokens gathered through a tree, or router processes. [Keepers](#keepers) are that tree.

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

## Keepers

Three things stood in the way of more machines. A part's calls grew with the fleet. Every part owned buckets, so all waited for the slowest. And one stall anywhere made every agent set its probes aside.
Memory was not among them, though I expected it to be: with the whole scenario and all routes, a thousandth of Kestrel takes 0.42 GB and 8 CPU-seconds to start. So parts still load all of it.

| option | | |
| --- | --- | --- |
| Leases of tokens | No call on most steps. | Not built. A limit of 100 a second cannot be divided among 1,000 parts, and the packets would no longer equal one walker's. |
| Each part calls a few keepers | A part's cost is fixed. | Not built. Each keeper would still hear from every part: 40,000 calls a second, however many keepers share the buckets. |
| Each part calls one keeper, and keepers relay in batches (**chosen**) | A keeper's calls fall as keepers are added. | A token may cross twice, and a packet waits up to a step for its part to call. |

A keeper never calls a part, so it never waits for one. The old mesh is the case in which each part is its own keeper, and `--peers` now runs that on the same code.

One load on loopback, on four cores of a very busy machine, one run each: 240 agents at 240 sites, 100 probes a second each, for 50 s. No packet was late.

| parts | keepers | cores of a part | kB/s that it sends | cores of a keeper | kB/s that it sends |
| --- | --- | --- | --- | --- | --- |
| 10 | the old mesh | 0.090 | 68 | | |
| 10 | each its own | 0.070 | 64 | | |
| 10 | 2 | 0.055 | 53 | 0.06 | 410 |
| 40 | the old mesh | 0.065 | 46 | | |
| 40 | each its own | 0.065 | 45 | | |
| 40 | 2 | 0.020 | 14 | 0.09 | 430 |
| 240 | 4 | 0.008 | 4 | 0.21 | 570 |

A first try with 240 gave them only 12 s to start on those four cores. All came seconds late, and the keepers said so.

### A part that is late

A probe that waits at a stalled reflector would pass for loss after 500 ms. An agent can only set aside all that it has in flight, and excusing one destination would put the lab's needs into the product.
So keepers list the parts that have not stepped for 425 ms, and only agents that sent one a packet in the last second set probes aside. An agent has 8 peers, so that is at most about 16 agents for each one that is late.
After 5 s they stop, and the part's sites are simply down. Otherwise one lost machine would blind its callers for the rest of the run.

Of 40 parts, one was paused for 2 s, one for 12 s, and one killed, while seven faults were open or beginning. The keepers named those three, no other part was held up, 1.3% of results were set aside, and nothing was falsely blamed.

A keeper is still a single point of failure. Its buckets could move to the next keeper, but with 8 of them among 1,000 machines that did not seem worth the code.

### On real machines

**Does Kestrel's whole load run on 100 one-core machines, and then on 1,000?** No more than 500 could be had, so **1,000 were not run**.
These are one run each, of 3,000 agents against five nodes. The machines' network is tunnelled and uses their own cores.

| | 100 parts, 240 sites | 489 parts, 1,000 sites |
| --- | --- | --- |
| results a second, counted exactly | 1.95M | 1.70M |
| a part's cores with the kernel: median, most | 0.40, 0.64 | 0.11, 0.22 |
| kB/s that a part sends its keeper | 200 | 40 |
| keepers, of 4 cores | 2 | 5 |
| a keeper's cores, and MB/s | 1.5, 19 | 1.1, 9 |
| cores that its host took | 0.06 | 0.5 to 1.5 |
| agents' time lost after the first fault | 0.7% | **16%** |
| results set aside for late parts and packets | 0.15% | 0.02% |
| late packets, and probes | 5,601 of 606M | 161 of 487M |
| late parts | one, for 3.2 s in all | none |
| faults named | 54 of 67 | 38 of 56 |
| false blame | 1 | 0 |

A part's cost now falls nearly in proportion. But by the rule of no late packet neither run is clean, and the second gave the cluster an easier load than it should have.
Nearly all its parts lost time, though their own cores were mostly idle. The likely cause is the keepers' stolen time: a lane waits for every keeper that it needs, and an agent makes up for only 60 ms. I did not measure those waits.
That is what to mend next, with fewer keepers on quieter hosts, or by letting a lane take one more step while its tokens are out.

The false blame came in the cold start: a target that answers 50 pings a second was named for loss while 46 sites probed it. No part was late then.

With 10,000 agents in 24 parts and two keepers, agents lost 6% and 12% of their time in two runs. Hosts took up to two cores of a part's five, and up to one of a keeper's, whose delays reach every part.
