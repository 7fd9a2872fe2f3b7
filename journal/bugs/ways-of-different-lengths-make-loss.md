# Ways of very different lengths make false loss

**Open. Found by** a sweep of routes that get shorter, while checking the fix for [firewalls that reset all TCP](firewall-resets-all-tcp.md): 31 cases of 600 before that fix, and 34 after.

**How it showed.** One link joins two routers at the same cost as a way of six. Nothing is dropped, yet an agent reports 5% to 56% of its probes as lost, on 20 seeds of 20. Nearly all still show loss after four minutes.
It needs no change of route: a link that was always there does the same. So does the build from before that fix.

**What narrows it.** Hosts that answered only TCP, or only port 443, showed none in 10 runs each. Nor did a short way that took all traffic in one direction or both.

**Cause, a guess.** A flow that goes out by the long way and comes back by the short one has resets with the TTL of a router far before its host. They are taken for a firewall's.

**Tried.** No fix. It has not been run on Linux routers, or through to a verdict.

**Test.** `TestKnownWaysOfVeryDifferentLengthsMakeLoss`.
