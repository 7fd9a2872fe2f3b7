# `analyze` is slow on traces that are far apart

**Found by** an independent check. 2,000 traces from 1,000 Atlas probes took 0.4 CPU-s in rounds of 9 s, and 3.6 in rounds of 15 minutes.

**Cause.** Idle time already costs two cuts at most. But here each of 1,800 seconds has a trace, and so a cut, and each cut has costs that go with the map:
a quarter for resolving routers, an eighth for sorting the sites twice, and an eighth for the shards' views and charts.

**Eased, not fixed.** The sites are sorted only when they change, and owners are not inferred with no list of networks. That gives 3.0 CPU-s, and cannot change an answer. No test times it.

**Not done.** Fewer cuts, or resolving more rarely, would move verdicts, since a trace is evidence of loss and delay too.
