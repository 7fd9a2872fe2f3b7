# An agent on a host that forwards answered for other agents

**Found by** a tester, on Linux routers. b632c0dd has it too.

**How it showed.** An agent ran on the router that joins three sites. Probes across a dead link behind it lost 0 of 459, and a link that lost 10% got no name. It sent 90 packets a second with another agent's address.

**Cause.** An agent that picks sources by route took any global address for its own. Its packet socket also gets the packets that the host only forwards.

**Fix.** It answers only for an address that its host holds.

**Test.** `TestAnAgentOnARouterAnswersOnlyForItsHostsAddresses`, and the tester's script with and without a dead link.

**Cost.** One system call for each such packet. An agent no longer answers at an address that its own host only translates.
