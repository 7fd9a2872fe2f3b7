# `analyze` is slow on traces that are far apart

**Found by** an independent check. 2,000 traces from 1,000 Atlas probes took 0.4 CPU-s in rounds of 9 s, and 3.6 in rounds of 15 minutes.

**Cause.** Idle time already costs two cuts at most. But here each of 1,800 seconds has a trace, and so a cut, and each cut has costs that go with the map:
a quarter for resolving routers, an eighth for sorting the sites twice, and an eighth for the shards' views and charts.

**Eased, not fixed.** The sites are sorted only when they change, and owners are not inferred with no list of networks. That gives 3.0 CPU-s, and cannot change an answer. No test times it.

**Not done.** Fewer cuts, or resolving more rarely, would move verdicts, since a trace is evidence of loss and delay too.

## It is no stall

| sources | rounds | CPU-s, 9 s apart | 15 minutes apart |
| --- | --- | --- | --- |
| 1,000 | 2 | 0.2 | 4.8 |
| 1,000 | 20 | 1.0 | 36.5 |
| 10,000 | 2 | 1.1 | 16.7 |

Ten times the span costs under 8 times as much, and ten times the sources under 4. Progress is shown throughout. It is as slow as before, but breaks no promise, so the manual gives the cost and the known issues no longer do.
