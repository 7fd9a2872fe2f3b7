# The host's own connections read as loss

**Found by** an outside tester, at 7273763c.

**How it showed.** On a host whose `ip_local_port_range` was 1024 to 65535, connections to the targets' port 443 killed some flows, and the site showed 1% to 2% loss.

**Cause.** Probes leave by raw sockets, so the kernel took their ports for free.

**Fix.** The agent binds those of its TCP ports that lie in the host's range. With Linux's own range that is none.
The first version tried each once, and a second tester showed 0.9% loss on a host that was busy at the start: ports in `TIME_WAIT` were never bound. They are now tried every second.

**Test.** `TestTheHostsConnectionsCannotHaveAClaimedPort`, `TestAPortThatWasInUseIsClaimedOnceItIsFree`, `TestNoPortIsClaimedThatTheHostDoesNotUseOrCannotSpare`.

**Cost.** Such a host has up to 4,096 fewer ports for connections, and the agent as many more open files. If that is over a quarter of the range, or half of the limit on files, it only warns. Connections from before its start keep their ports until they end, and a range that is widened later needs a restart.
