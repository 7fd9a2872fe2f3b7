# An uplink was first shown with no traffic

**Found by** a tester who read the alerts for a dead or slow uplink.

**How it showed.** The first alert was a warning, for "under 0.001% of traffic". A second later it was critical, at 17%.

**Cause.** Until the census is back, the share was that of the finding's first place. That may be a direction which only flows between agents take.

**Fix.** It is the largest of its places' shares. Adding up the panel's flows was tried first, and gave under half.

**Test.** `TestAnUplinkHasItsShareFromTheFirstAnswer`.

**Cost.** None. The first count of prefixes still includes other sites' agents.
