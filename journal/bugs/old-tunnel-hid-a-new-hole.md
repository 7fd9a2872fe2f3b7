# A tunnel under a verdict hid a hole on its router's other links

**Found by** a tester (model-run), on Linux routers.

**How it showed.** Pinned flows crossed a tunnel that said "too big". Another link of that router then dropped large packets in silence, and got no verdict.

**Cause.** Pinned flows keep drawing errors, and each warned the flows on all of the router's links again. So those shrank at their first loss.

**Fix** (`warnOthers` in `agent/mtu.go`). An error about a link that is already known to be narrow warns only that link's flows.

**Failed try.** That alone left 2 seeds of 4 blind. A new flow has no path until it is proved, so its error was about no known link. Its running trace now gives the path.

**Test.** `TestAnOldTunnelExcusesNoHoleOnItsRoutersOtherLinks`: the hole showed on none of four seeds before, and on all now.

**Cost.** Pinned flows on a second narrow link of that router need an error about their own link every 30 s.
