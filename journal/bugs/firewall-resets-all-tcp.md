# A firewall that reset all TCP left its hosts healthy

**Found by** a tester, on Linux routers, in 3 runs of 3.

**How it showed.** A router began to reset all TCP to four hosts. No real connection worked, and they read `healthy`.

**Cause.** A firewall was gone round if any rival passed it, and ping is one. The TCP flows ended, port 443 was found walled too, and the search settled on ping.

**Fix** (`agent/realport.go`). A new firewall is gone round only if it is not seen to refuse port 443. If the challenge's probe of that port was lost or took another branch, up to 24 fresh flows ask.
While it refuses the port, the target stays on TCP. A flow that never got past it is dropped, as long as those that did still do.

| three sites, 20 seeds each | verdict before | now | after |
| --- | --- | --- | --- |
| In transit | 0 | 20 | 17 to 19 s |
| The last router | 0 | 20 | 8 to 15 s |

It is also 20 of 20 in IPv6, for hosts on port 443, and among rationed routers (up to 31 s). All held, and were gone two minutes after the repair.
On Linux routers the verdict came in 13 and 14 s, and cleared 5 s after the repair. A reset of the probe port alone, and a firewall that was always there, got none.
A firewall that drops all TCP, or rejects it in its own name, already got a verdict.

**Wrong turns.**

- An exploring flow can meet the firewall first. Going round for it lost the fault in 1 run of 60.
- A firewall that had always stood on one branch, among rationed routers, got a verdict in 6 runs of 40 before, and then in 14. The new rule was not the cause: believed flows were found out later. They are now dropped, and it is 1 of 40.
- Running the twins again after their last round never ended.

**Tests.** `TestAFirewallThatStartsToResetAllTCPMakesLoss`, `TestAFirewallThatHasAlwaysResetAllTCPMakesNoLoss` and `TestAHostIsWatchedOnPort443OnceItsFirewallOpensThat`.

**Cost.** Up to 48 more probes in a challenge. If the firewall then opens only port 443, the verdict takes about two minutes to end, and longer among rationed routers.
Of 600 routes that got shorter, 31 made false loss before and 34 now. All of those gained a way of one link in place of six, which is [still open](ways-of-different-lengths-make-loss.md).

**Still open** (`TestKnownSomeFirewallsThatRefuseOnlyTCPAreBelieved`). A last router that forges ICMP errors is one hop nearer than the host, as a host's own errors can be. Twins were not tried there, since such errors may all take one way back.
On one branch among rationed routers, traces seldom hear the hop before the firewall: 1 run of 10 had a verdict in 85 s.
