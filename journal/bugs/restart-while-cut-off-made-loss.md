# An agent that restarted while cut off wrote false loss

**Found by** an outside tester, at 7273763c.

**How it showed.** An agent was restarted 45 s into a cut from the cluster. Its site's series had 11% to 18% loss until it rejoined, though no probe was dropped.

**Cause.** Peers stop answering an agent that the cluster has dropped. The excuse for that began at a peer's last answer, and the new start had heard none.

**Fix.** A kept flow that was alive counts as an answer at the start.

**Test.** `TestAnAgentThatRestartsWhileCutOffMakesNoLossUntilItHasRejoined`.

**Cost.** If every way to a peer dies during a restart, that is reported only 30 s after the cluster has answered. Flows that were dead already count at once.
