# A trace from just before a delay cleared the slow link

**Found by** generated day 6200159.

**How it showed.** A right segment for 150 ms narrowed to the healthy link after the slow one.

**Cause.** A flow that is younger than the onset gets its baseline from its trace: the round trip that it has now, less the delay that the trace held.
Six flows were dated 2 to 3 s after the onset, but their hop times held no delay. Their traces had most likely begun before it, and waited for silent routers.
So each late reply became its own baseline, and those flows cleared the link that they crossed.

**Fix** (`without` in `solve/lateness.go`). A flow gets no baseline if its trace held no delay, ended less than 10 s after the latest possible onset, and its reply has room for one.

**Tests.** `TestATraceFromJustBeforeADelayMakesNoLateReplyTimely`, and the day in `TestMendedClaims`.

**Cost.** Healthy flows of that age to far targets tell nothing end to end. The day's claim stays a segment of three links.

**Still open.** Day 7300160 names the link after a delay of 10 ms, for 20 s, after reroutes. A few replies of the router between them pass for timely. Why was not traced. It is in `TestKnownClaims`.
