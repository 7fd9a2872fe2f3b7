# A repaired link stayed open, since its hop's replies met a lossy way back too

**Found by** `TestARepairedLinkClearsBesideHeavyLossOnItsWayBack`, once another fix had moved its probes. It had passed by luck: 9 of 40 days failed, with that fix and without.

**Cause.** A witness that goes on losing is excused if the hop past the stretch answers. That hop's replies pick their way back by another hash, so on a few flows both kinds of reply meet the lossy way. Those passed for what was left of the fault.
Once such a verdict cleared, the way back's harm reopened it at once, though that had a verdict of its own.

**Fix.** Such a witness is excused once others show that loss apart: three lose only their targets' replies, others only the hop's, and it loses no more than the first (`incident/hopecho.go`).
Harm that spares some flows, with nothing for a way out, reopens no name if an open verdict of its size was there before the repair.

**Test.** That one. 2 of 40 days still fail. In one the hop's replies are lossy on all flows, and the other was not understood.

**Cost.** A fault that narrows to a few flows, beside a way back that loses as much, can be cleared. The way back's verdict then stands for those flows. No run showed that.

**Not mended.** Beside a way back that loses only 5%, 4 of 40 days keep the verdict for 40 s (`TestKnownALinkRepairedBesideALossyWayBackStaysOpen`). The one that was read lacked probes: 27 a second take 40 s to tell 1.5% from a clean hop.
