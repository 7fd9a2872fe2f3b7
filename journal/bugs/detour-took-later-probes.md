# A detour in a backlog took the later probes of the link that its flow went back to

**Found by** an independent check (model-run) of [an earlier fix](totals-after-a-short-outage.md), on real processes.

**How it showed.** A flow moved from A to B in an outage, came back after it, and restated A before its backlog arrived. B got 260 probes and 80 losses, for 60 and 0.

**Cause.** To the shard the return was a trace of an unchanged path, and left no mark. So the backlog's trace gave B everything up to the flow's last trace, and that second too.
Old traces that agreed with the path of their time were forgotten in the same way, so the order of a backlog's traces mattered.

**Fix** (`tally/sightings.go`). While a flow's earlier traces may be missing, each trace that moves nothing is noted, with the hops that it showed. A late trace's path ends at the first of those that showed a hop in which the two paths differ.

**Not done.** A stint for each such trace needs no new state. But it costs ten times the memory for every flow of an agent that restates its paths, and pushes real moves out of the 64 that are kept.

**Tests.** All but the last of these were run on the old code, and fail there: `TestALinkKeepsWhatItLostAfterADetourThatWasReportedLate`, `TestADetourInABacklogEndsAtTheFirstTraceAfterIt`, `TestADetourOutlastsATraceThatMissesItsHop`, `TestTracesInAnyOrderGiveTheSameTotals`, `TestAFlowKeepsFewSightingsAndTheOneAfterAnOutage`.
The one on any order at first let a flow move six times, and failed with the fix too: from its fourth move a flow counts as balanced per packet. It now has up to three moves.

**Cost.** About 40 bytes for such a flow and 16 for each of up to 32 traces, until 2 minutes after the last, or until its agent has caught up. A shard's snapshot has one more field. Only totals change: the solver sees the same counts.

**Left.** The known limits on late traces apply to the detour's own probes: a stretch is divided by estimate after 16 s, and not at all after two minutes. Sightings are not shelved with a flow.
