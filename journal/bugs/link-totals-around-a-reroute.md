# Probes around a reroute were counted on the wrong links

**Found by** independent checks of the clients' record, made by models.

**How it showed.** Four links that each carried 400 probes showed 480, 320, 0 and 80 after a backlog. A file in order of time, with two paths, left the first with 0.
A record of 100,000 probes counted as 14,285.

**Cause.** A flow knew only its present path. Results from before it were dropped, older traces were ignored, and results that overtook a trace went to the path before.
A cut applies all its traces first, so order did not help. Huge records were scaled down to fit 16 bits before they reached the totals.

**Fix.** A flow keeps its earlier paths for as long as results for them come in, and an older trace takes its place among them. A result goes to the path of its own time.
When a trace moves a flow, what was counted after the trace's time moves with it. The totals take a huge record whole.

**Tests.** `TestLinksCountTheProbesThatCrossedThemInAnyOrder` and `TestLinksCountAHugeRecordWhole`.

**Cost.** About 150 bytes for each flow that has moved in the last two minutes.

**Left.** Totals can still be off where a flow has over 64 paths in one backlog, where a backlog pauses for over two minutes, or where results overtake a trace by longer than that.

## An import's probes overtook their traces

**Found by** an independent check (model-run). One file in order of time, whose branches each had 8,000 probes, left 15,456 on one and 544 on the next.

**Cause.** 16 chunks were in flight, and what overtook a trace can be moved only if it is under two minutes old.

**Fix.** A chunk with probes waits for the earlier chunks with traces. **Test.** `TestProbesDoNotOvertakeEarlierTraces`. That file now gives 8,000 on all 20 branches.

**Cost.** A file that has both throughout goes one chunk at a time. **Left.** Probes that are imported before the file with their trace.
