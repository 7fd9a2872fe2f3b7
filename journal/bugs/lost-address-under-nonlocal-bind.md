# With `ip_nonlocal_bind`, an agent never followed a lost address

**Found by** a tester of the agent, on Linux routers.

**How it showed.** A host with that setting, as load balancers have, was renumbered. Its agent went on probing from the old address, and 99% loss paged.

**Cause.** The agent asked whether it held an address by binding it, which that setting always allows.

**Fix.** The address must also be on an interface. The bind stays, since it fails for an IPv6 address that is still tentative.

**Test.** `TestALostAddressIsSeenWhereAnyAddressCanBeBound`.

**Cost.** One listing of the host's addresses for each source address, at each check.
