# A firewall passed for the host once its way back changed

**Found by** reading the audit, and then shown in virtual time.

**How it showed.** A firewall reset probes in its targets' names, and was rightly counted as loss. Then every reply's way back changed by one to three hops. Its resets still counted as answers 30 s later, most for good, in 29 of 80 mixes of place, kind and change.

**Cause.** A known firewall was remembered only by the TTL of its replies. With another TTL it was a new sender, and often seemed just as far as the host had been.

**Fix.** It is also remembered by where it ends a trace, which no way back changes.

- An answer that ends a trace at that hop is challenged. If it comes from as far past the router before as the firewall's did, and no ping or datagram proves the host, it is the firewall's.
- One that only an audit has caught stays refuted until the host answers, or a router does from past that hop.

None of the 80 mixes counts an answer after 30 s, and none loses a probe after the firewall has gone.

**Test.** `TestAFirewallWhoseWayBackGrowsIsNotTakenForTheHost`: 20 of its 24 runs fail without the fix.

**Cost.** One more challenge when a firewall goes. Answers still count for some seconds after the change, until the challenge is over.

**Left.** The file of flows does not hold the hop. After a restart, the old rule applies until the firewall is proved again.

**Not a bug.** A host that drops pings and datagrams, and seems as near as its last router, stays unwatched while it does. No probe tells it from a firewall, and the log says so.
