# Heavy loss on a few flows was cleared as it eased

**Found by** `TestLightOrClumpedLossIsNoRepair`, on day 20325, once another fix gave that day a verdict where it had none.

**Cause.** Loss of 50% with no place had hurt 12 of 64 witnesses. It eased to 5% on other flows, which was under 1% of their probes. Heavy loss has a hold-down of 4 s, and that was too short to show it.

**Fix.** Loss with no place that hurt under a fifth of its witnesses gets the longer hold-down of light loss, unless those flows were dead.

**Test.** That day. It now stays open until the repair. No other seeds of the case were run.

**Cost.** Such a verdict clears about 14 s later.
