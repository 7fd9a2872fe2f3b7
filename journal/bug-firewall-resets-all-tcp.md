# A firewall that resets all TCP leaves its hosts healthy

**This bug is open, and no fix was tried.** It was found in the round's last hour, when a change to the challenge could no longer be checked.

**Found by** a tester, on Linux routers, in 3 runs of 3. The build before that day's fixes has it too.

**How it showed.** A router began to reset all TCP to four hosts. No real connection worked, and they read `healthy`. A rule that drops gets a verdict in 12 s.

**Cause, from reading.** `closesOnePort` is true if any rival passes the firewall, and ping is one. The TCP flows end, port 443 is found walled too, and the search settles on ping.

**To try.** Keep a target's TCP flows, as losses, if they worked before and port 443 meets the same wall.

**Test.** `TestKnownAFirewallThatStartsToResetAllTCPMakesNoLoss`, an expected failure.
