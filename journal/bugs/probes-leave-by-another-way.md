# Probes left by another way than traffic

**Found by** a tester (model-run), on Linux.

| how it showed | cause | fix |
| --- | --- | --- |
| With `ip rule add ipproto tcp`, probes took the main table's uplink, which no connection did. | The kernel's route for the connection was used only if it was multipath. | It is also used if it differs from the route of a bare packet. |
| An IPv4 route with two IPv6 gateways on one device showed one. | `RTA_VIA` was not read, and an IPv4 socket cannot be given such a gateway. | The packet is routed as if to a nearby address that hashes to that member. Its header is unchanged. |

Both are in `agent/rawsock/uplinks_linux.go`.

**Tried.** A raw UDP socket with `IP_HDRINCL` would have worked on old kernels, but it does not hash as `ip route get` does: they agreed on 3 addresses of 12. With `IP_PROTOCOL`, they agree on all.

**Tests.** `TestProbesObeyRoutingRulesByProtocol` and `TestIPv4ProbesLeaveByEachIPv6GatewayOnOneDevice`, on Linux routers.

**Cost.** One route look-up for each flow every 5 s, on every host.

**Left.** The second fix needs Linux 6.4. Pings still ignore rules by protocol.
