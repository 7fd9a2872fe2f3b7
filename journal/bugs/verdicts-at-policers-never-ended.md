# Verdicts with no fault opened at policers, and never ended

**Found by** an outside tester, in an hour with 3,000 agents.

**How it showed.** About one `undetermined` verdict opened each minute and stayed. 62 stood after the last repair, and `lab score` counted few of them.

**Cause.** Our own probes kept the policers full, mostly on flows whose traces did not show them. A few such flows among a verdict's witnesses kept it open, and no test could move enough of the load to show the limit.
Loss at rest also opened verdicts on flows that had never been well, and on one lossy host.

**Fix.** [A hush](../the-hush.md) cuts the whole fleet's probes that lose with the witnesses. If the loss falls, and returns at the lift, those witnesses go and the limit is learnt.
Flows that have never been well hold no light fault open, and open no verdict at rest. `lab score` and `lab days` count verdicts that are open in calm, and pages that outlast their fault.

**Test.** `TestHalfAnHourAmongPolicersLeavesNoVerdictOpen`, `TestAFaultWithNoNameOutlastsItsHushAndClearsWithItsRepair`, `TestFlowsThatWereNeverWellHoldNoLightFaultOpen` and `TestVerdictsOpenInCalmAndStalePagesAreCounted`.

**Cost.** A fault with no name loses its trials for 24 to 90 s in each hush, and may clear up to 45 s later if it is repaired under one. For 30 minutes trials get a fifth of what a shown limit lets through.
