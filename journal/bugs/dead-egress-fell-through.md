# A dead egress put the good one astray

**Found by** a tester (model-run), on Linux routers. It was never released.

**How it showed.** One egress's interface went down. Its flows started again from the other's address, and `status` called the healthy one astray.

**Cause.** Linux drops the route of an interface that is down, so the mark falls through to the main table. The egress [followed the host](failover-probed-from-the-dead-address.md) as if that were a failover.

**Fix** (`fallsThrough` in `agent/renumber.go`). An egress that still has its address does not move to the one that unsteered traffic uses.

**Test.** `TestAnEgressDoesNotFallThroughToTheMainRoute`.

## An agent that started while the main uplink was down

That uplink's egress began on the other's address, and kept it: its own, once offered, was the main route's too, and so passed for a fall-through.

**Fix** (`Egress.Fallback` in `rawsock`). The kernel is asked which table holds the egress's route. An offer from a table of its own is always taken.

**Test.** `TestAnEgressThatStartsWithItsUplinkDownMovesToItAndStays`, in a namespace, for both versions of IP.

**Left.** An egress whose mark has no rule, and so always uses the main table, has no way of its own to be told from.
