# Three pages said what was not so

**Found by.** A tester (a model), in Chromium at b632c0dd.

**How it showed.** Dead hosts got 82 of 110 agents called lossy. An offset past the end said "There have been no incidents". On a phone, an unprobed flow had "no probes lost".

**Cause.** An agent's loss counted its flows to dead hosts. An empty page passed for an empty list. The unit was printed after "no probes" too.

**Fix.** Fixed. An agent's loss leaves out the hosts that have verdicts. A page past the end says so. The unit goes only with a figure.

**Test.** `TestADeadHostMakesNoAgentLossy`, `TestHistoryHasTheLastFigureAndKnowsItsEnd` and `TestAnUnprobedFlowIsNotSaidToLoseNothing`.

**Cost.** None. Agents can still be called lossy until the hosts have verdicts.
