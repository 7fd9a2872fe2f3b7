# A lab of Linux routers was handed over before its IPv6 addresses worked

**Found by** a full CI run. In three cases of `TestAHostsOwnRoutingNATAndFirewallHideNothing` at once, the first trace from the plain host had `no_route` for its IPv6 target. The second, moments later, reached it.

**Cause,** inferred from that and not caught in the act. The kernel marks a new IPv6 address as tentative, and confirms it from a queue of work, even where it checks for no duplicates. That work needs a lock which other labs hold while they are built and taken down. The lab waited for its devices only.

**Fix.** It also waits until no global address is tentative.

**Cost.** One more `ip` command for each namespace, and a second or two with Linux's default settings.

**Test.** `TestALabsIPv6AddressesCanBeUsedAtOnce`.
