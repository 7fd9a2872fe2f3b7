# Probes left by the wrong uplink

**Found by** an independent check of field reports, made by a model.

**How it showed.** On a host with two providers and a routing table for each source address, targets seemed dead while ordinary connections worked.

**Cause.** A raw socket routes a packet without reading the source in its header. The host's rules never matched, and a provider dropped the other's address.

**Fix.** Each send names its source to the kernel, for both IP versions.

**Test.** `TestAHostsOwnRoutingNATAndFirewallHideNothing/two_uplinks`, on kernel routers.

**Cost.** One small allocation for each packet. The figure for raw sockets in the manual was not measured again.
