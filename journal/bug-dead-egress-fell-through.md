# A dead egress put the good one astray

**Found by** a tester (model-run), on Linux routers. It was never released.

**How it showed.** One egress's interface went down. Its flows started again from the other's address, and `status` called the healthy one astray.

**Cause.** Linux drops the route of an interface that is down, so the mark falls through to the main table. The egress [followed the host](bug-failover-probed-from-the-dead-address.md) as if that were a failover.

**Fix** (`fallsThrough` in `agent/renumber.go`). An egress that still has its address does not move to the one that unsteered traffic uses.

**Test.** `TestAnEgressDoesNotFallThroughToTheMainRoute`.

**Cost.** If the agent starts while the main uplink is down, that uplink's egress keeps the other's address until the next start.
