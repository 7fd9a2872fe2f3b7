# A router that rations "too big" got its link named

**Found by** a tester (model-run), on Linux routers.

**How it showed.** A new tunnel behind a silent router that sends two errors a second was named as critical loss of large packets.

**Cause.** An error shrank only the flows whose paths had its source address. A router has an address for each way in, and a silent one has none.

**Fix** (`warnOthers` in `agent/mtu.go`). The router is known by the hops after it, and placed by the TTL in its quote if no trace shows it. Flows that share such a hop are warned. A warned flow's lost probe is left out and shrinks it; an answer ends the warning.

**Test.** `TestOneTooBigSpeaksForEveryWayIntoItsRouter`: 88 to 1,464 false losses on six seeds before, and none now.

**Cost.** A hole that opens on a warned flow, before its next answer, passes for the tunnel.

**Left.** An agent reports losses until it gets its first error. That takes longer the more agents share the ration.
