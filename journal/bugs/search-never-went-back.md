# The search of a prefix never went back to a host that had been down

**Found by** a tester (model-run), on real processes.

**How it showed.** A host died and was named, and the agents restarted. Two minutes after its repair the verdict still said that nothing probed the place.

**Cause.** The solver was suspected, but with targets given by address the same day cleared in 14 s. A new agent tried the prefix's likely hosts once, while the host was down, and each later round tried only new addresses. It would have come back after hours. Any prefix whose one host was down at an agent's start went unwatched for as long.

**Fix.** Each later round starts with the likely hosts (`nextCandidate`). A round's end is now told from its number, so a forbidden first address does not take the rest away.

**Tests.** `TestASearchFindsAHostThatWasDownWhenItBegan`, which fails without the fix, and `TestASearchRestsThoughItsFirstAddressIsForbidden`. On real processes the verdict cleared 12 to 39 s after the repair.

**Cost.** Later rounds send twice the probes to a silent prefix, 64 for a /24, and take twice as long. Rests still grow to 16 minutes, so after a long outage the host is found that much later.

**Left.** A host at none of the likely addresses that is down in its turn waits for the next lap: `TestKnownASearchPassesAnUnlikelyHostThatIsDownInItsTurn`.
