# Ten thousand agents

**The question, which one machine cannot answer:** what gives way first with 10,000 real agents in 1,000 uneven sites, a million prefixes and about 100 faults open? And do workers help?

```sh
hopscope lab gen --size huge --rate 560 --faults 440 --gap 0.45 --hold 90 --warm 100 --until 420 --decoys 1 --seed 640213
```

That has 215 faults in 420 s, and its largest site has 207 agents. The fleet starts cold, on 24 machines. Each node has a machine of 8 cores and `--memory-limit 26GiB`. Each column is one run, from second 110 on.

| | five voters, on all 8 cores | seven voters, on 6 | three voters and eight workers, on 6 | limit |
| --- | --- | --- | --- | --- |
| results/s | 0.56M | 4.36M | 3.88M | about 5M |
| named in 90 s; in 15 s | | 127; 5 | 110; 0 | |
| median time of those named, s | | 25 | 37 | 2.6 |
| false blames | | 3 | 0 | |
| probes thinned, on each node | 73% to 90% | 0% to 3% | 8% to 41% | |
| watermark's age: p50; p99, s | 11.6; 23 | 3.3; 6.5 | 4.5; 10 | 0.2 |
| cut to half of the site shards; 90%; the last, p50, s | 2.2; 3.4; 4.7 | 0.29; 0.47; 0.59 | 0.53; 0.79; 0.94 | 0.1 |
| the solver's step, p50, s | 1.1 | 0.87 | 1.0 | |
| the nodes' cores; largest node, GiB | 22; 22 | 29; 14 | 39; 17 | |
| the leader sent, MB/s | | 282 | 453 | |
| changes of leader | 12 | 0 | 0 | |
| most cores that a host took from a node | 3.5 | 3.2 | 1.4 | |
| agents' time lost to the rig | about 10% | 12% | 6% | |
| counts | not checked | exact | exact | |

The first run's history was fetched before it was written, so it has no score. The goal was a median within 1.5 times Kestrel's, with no false blame. **It is missed:** Kestrel's was 10 s on the same kind of network.

A fourth run, on seven voters with the later solver, named 154 with no false blame, at a median of 26 s. But its agents lost 40% of their time to the rig, and sent only 1.9M results/s, so it is no fair test.

## Five nodes collapse, and one died

The machines' network runs in a tunnel on the same cores, and that run left it none. Hosts also took two fifths of the first leader's. So it does not show that five well machines would collapse. It does show a circle:

1. A cold fleet traces, and traces cost a shard far more than probes. Thinning spares them.
2. Acknowledgements pass 4 s, so each agent asks the next node too, and soon holds two connections to every node.
3. A node reaches its limit of 20,000 files, and closes connections to make room. Handshakes then took 17% of all the nodes' CPU. A third of that checks the lab's certificates, which real agents do not have.

**One node then died of too many open files,** though it keeps 256 for its own. Reading the code gave two leaks. Connections to other nodes were not counted. And one that had been closed could be listed again by its last request, and then be closed a second time in place of a live one.
Both are mended, each with a test. In the third run all eleven nodes stood at the limit, with at most 19,779 files, and none died. They had at most 43 connections to other nodes, so the second leak is the likelier cause. The dead node was not sampled.

The circle itself is not cut. The other two runs left it once the map was made, after about 90 s and 240 s. A budget for second attempts is the thing to try. Resumed TLS sessions would save under half of a handshake, by the profile.

## Workers made it worse

Eleven machines carried less than seven, on a third more cores. Every worker takes the whole log, so the leader's traffic grows with them, and the three voters are left with most of the agents.
The eight workers were not short of cores: a shard waited 6 ms for one in each cut. Sixteen shards in two copies are too few to use them, and a shard is one thread.

With seven voters the last shard had more work than the others at 63% of cuts, and two shards were last at 58%. The next steps are more shards, dealt by load, and workers that read only their own. Neither is built.
The solver's step is twice Kestrel's, and the wait for it is again half of a trip.
