# One of several last routers resets all TCP, and its hosts read healthy

**Found by** a tester (a model), on Linux routers. The build from before the fix for [firewalls that reset all TCP](firewall-resets-all-tcp.md) has it too.

**How it showed.** One of two last routers began to reset all TCP, and passed pings. 17 of 40 real SYNs did not arrive. There was no verdict in 100 s, and no probe counted as lost, in 2 runs of 2.
A lone last router that reset 1 flow in 4 did the same, in 6 of 6. When it then reset all TCP, 5 runs of 7 still had no verdict after 80 s or more.

**Cause, from reading** (`agent/twins.go`). The twins part, but a wall on a branch needs a rival that went on to a further router, and none lies past the last. So the reset passes for a shorter way back, and that distance is vouched for from then on.

**Tried.** No fix: it was found too late to test one. On Linux, a drop at that router pages in 21 s.

**Test.** `TestOneOfSeveralLastRoutersThatResetsAllTCPGetsAVerdict` showed it on 20 seeds of 20. With the firewall one hop earlier, all of 5 seeds get a verdict. The lone router has no test.

**Since then** it has been [fixed](resets-passed-for-a-shorter-way-back.md), but for the lone router, and that test passes.
