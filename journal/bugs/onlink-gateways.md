# Two `onlink` gateways on one device counted as one uplink

**Found by** a check of the manual's limits against its promises.

**How it showed.** In a namespace, one gateway got all 200 flows to a target and the other none. A fault behind the second would go unseen.

**Cause.** A probe is steered by sending it to its gateway's address. With no route of its own, that address took the default route, and was hashed like any other.

**Fix** (`standIn` in `rawsock`). Such a gateway is reached as an IPv6 gateway of an IPv4 route is: by a nearby destination that the kernel hashes to it.

**Test.** `TestProbesLeaveByBothOnlinkGatewaysOfOneDevice`.

**Cost.** A few more route look-ups for each target in 5 s, on hosts with several uplinks. It needs Linux 6.4.

**IPv6** gateways with global addresses had the same cause, and got 200 and 0 flows. They now take a stand-in too, and the same test covers them. A raw IPv6 socket is told the protocol to route by in the port of its address.
