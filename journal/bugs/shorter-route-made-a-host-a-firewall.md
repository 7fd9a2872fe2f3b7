# A shorter route made a host pass for a firewall

**Found by** a tester (model-run), on Linux routers. It came in with the twin flows, and was never released.

**How it showed.** The route to hosts that answer only TCP lost a hop. Their own resets then counted as losses, and verdicts of 100% loss opened.

**Cause.** `twinsTell` took any answer that came in place of a known router's for a firewall's. Every shortcut meets that test.

**Fix** (`agent/twins.go`). It takes a second sign: the answer is no further than the router before it, or another method is refused there.

**Test.** `TestAShorterRouteMakesNoHostAFirewall`: about 4,200 false losses at each of three routers before, and none now.

**Cost.** A firewall that resets before it looks at the TTL, and drops all else, now passes for a shorter route if its targets never answered pings. The agent gets the same replies from both. [A datagram now tells](firewalls-that-passed-a-challenge.md).
