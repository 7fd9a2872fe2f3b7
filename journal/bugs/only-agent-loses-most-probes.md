# The verdict on a site's only agent went while it lost 90%

**Found by** a tester. The agent lost 70% each way for good. After 200 s or more the verdict went, on 4 of 5 seeds.

**Cause.** An agent is news if it loses half of its probes, and `darkens` read that from the fitted rate. Where its flows suffer unequally, or the worst are peeled off, the fit was that of the mildest: 0.375.
The agent then passed for merely sick, and its finding absorbed the verdict.

**Fix.** `darkens` also counts the agent's probes. Counting them only after a peel was not enough.

**Test.** `TestASiteWhoseOnlyAgentLosesMostProbesStaysShown`.

**Still open.** Of three seeds of that script that failed, one still does: `TestKnownASiteWhoseOnlyAgentLosesMostProbesCanLoseItsVerdict`.
There, trial after trial on the agent ends as if at a limit. That is a lead, and not yet shown to be the cause.
