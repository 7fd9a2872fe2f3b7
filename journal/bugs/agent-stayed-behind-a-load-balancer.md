# An agent stayed with a cut-off node behind a load balancer

**Found by** an outside tester.

**How it showed.** The agent got `no_quorum` for as long as the cut lasted, and a cluster with a quorum turned stale.

**Cause.** It kept its connection, and a balancer chooses a node only for a new one.

**Fix.** A client with one address hangs up after `no_quorum`.

**Test.** `TestAClientOfOneAddressConnectsAgainAfterNoQuorumWithinItsBudget`.

**Cost.** In an outage, such a client makes four handshakes, and then one every 5 s.
