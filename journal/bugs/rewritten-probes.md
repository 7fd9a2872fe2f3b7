# A firewall or the host's own NAT made every hop silent

**Found by** an independent check of field reports, made by a model.

**How it showed.** Behind a firewall that changes TCP sequence numbers, no router seemed to answer. An agent whose own host did SNAT saw nothing at all.

**Cause.** A SYN's id was only in its sequence number, which such a firewall does not put back inside an ICMP quote.
And the agent reads packets before its host's NAT has turned them back, but demanded its own address and port.

**Fix.** Whatever identifies a probe has a second copy. A SYN's id is also its IP id, or its window in IPv6. The source port is also in the high half of a SYN's sequence
number, and in the payload of a ping or a datagram. A reply may be addressed to a translated address if all else agrees.

**Wrong guess.** The first version knew a SYN by its sequence number alone, without the port in it. `TestField05AgentsOnOneAddressKeepTheirRepliesApart` showed two agents taking each other's replies.

**Considered.** Raw IP sockets get packets after the NAT, but lose what the host's firewall drops, and cost a system call each.

**Test.** `TestAHostsOwnRoutingNATAndFirewallHideNothing`, on kernel routers, for both IP versions and all three protocols.

**Cost.** Pings and datagrams are two bytes longer. The agent now reads every answer to a SYN that reaches its host, so a host that opens tens of thousands of connections a second may overflow
its ring, which makes probes not measured. `trace` marks hops behind such a firewall as past a NAT.

## STAMP replies

If the host's NAT changed ports, the socket's filter and the agent both still dropped other agents' STAMP replies. Now any datagram of STAMP's size is read,
and a reply on another port counts if its sender, session, id and number all agree.

**Tests.** `TestStampRepliesAreSeenBeforeTheHostsNATPutsTheirPortBack`, `TestFilterLeavesOtherTrafficAlone`. **Cost.** The agent also reads its host's other datagrams of 44 bytes.
