# A probe is on its path, or it is counted as unplaced

**The problem.** Six rows of known issues said that a link's totals could be wrong or short, in silence. They had two roots.
A flow's rings blur time, to seconds and then to stretches of 8 s, so a late trace [divided them by estimate](bugs/totals-after-a-short-outage.md). And a result with no path was dropped, or put on whatever path the flow had now.

**The rule.** A count is never divided. It has a span of time. If one path holds the whole span, it goes there. Otherwise it goes to the links that the possible paths share, and into `results_unplaced`. Each later trace tries the unplaced counts again.

| row | how it is done |
| --- | --- |
| Probes over two minutes before their trace | Fixed: a flow keeps a journal of up to 40 spans while a trace may be missing. Past that, the one span around the trace is unplaced. |
| A stretch divided by estimate | Fixed by the same journal. The estimate is deleted. |
| The second of a late trace | Fixed where batches overtook each other. If they came in order, a second with probes from after the trace is unplaced, unless the trace begins it. |
| A backlog after a day | The path is no longer known, so it is unplaced. It used to count on the present path. |
| A definition that comes too late | Unplaced. |
| A site shard that starts afresh | Its totals are gone, so all that it held is unplaced. The watermark still stands for two minutes, and that row stays. |

## The options

Times are for a shard's `Add` and `Cut` with 60,000 flows at one result a second each, for 80 s, on a machine with a load of over 100. They are noisy: three runs of the release ranged from 174 to 255 ns.

| option | ns a result: in order, and past a gap | heap past a gap | outcome |
| --- | --- | --- | --- |
| The release: rings and an estimate | 174 to 255, and 186 to 234 | 18 MB | Wrong in silence. |
| Rings alone, with what they blur left unplaced | not built | | The 3,456 outages of `TestLinksCountAnOutageWithARerouteOnTheRightPaths` could not have stayed exact. |
| Journal every result while a batch is missing | 216 to 240, and 729 to 797 | 112 MB | Right, but 3.5 times as slow just when a cluster catches up. It is the commit "Count each probe on the path of its time, or as unplaced". |
| Journal a flow's first result past a gap, and the backlog in spans of 8 s | 227 and 224, in one run | 27 MB | Later fresh results are left to the rings. |
| The same, for four batches past a gap, in a table beside the flows | 205 to 262, and 266 to 304 | 27 MB | Chosen. |

The backlog itself was timed last, and was the real cost. The release counts it in 144 to 276 ns a result. With journals in a map it took 555 to 740 ns.
A table that is fetched ahead with the flows, and holds the span that is growing, brought that to 297 to 338 ns, with a heap of 35 MB. So catching up costs a shard about a third more than it did.
Journaling four batches past a gap in place of one took the exact runs below from 128 to 135, and the unplaced probes from 603 to 387.

## How exact it is

Two seeded tests hold that no link shows more than crossed it, and that the shortfall equals the unplaced count.

| disorder | exact runs | unplaced |
| --- | --- | --- |
| A file cut into pieces and shuffled, with up to three moves | 712 of 1,000 | |
| A live agent with an outage of up to a minute around a move, a backlog up to 150 s late, and 5% of batches retried | 135 of 150 | 0.3% of probes |

## Wrong guesses

- The first plan was to join spans by the least resulting length. Worked through on paper, that closes the very gap in which the missing trace lies, so they are joined by the narrowest gap.
- A late trace first divided only the stint that it fell in. The shuffled files showed a span that reached into the next stint and went to the wrong path whole. Now every span from the trace on is taken back and placed again, which is also less code.
- The test of outages showed an old fault: a detour could be resumed for no time at the end of its stint, on the wrong path. It was harmless only while counts had no length.

## Left

A second gap does not mark a flow that has no result in the four batches after it, so the span across that gap can be unplaced. A flow's first trace is trusted for the 30 s before it.
A result that a site shard was handling as it crashed is in neither count. Shares that an earlier release had saved have no times, so they stay on the path that they were counted on.
