# A second fault was taken for a named one's echo

**Found by** a tester who ran pairs of faults with real agents and a webhook.

**How it showed.** Two uplinks died. One was named, and the other had no verdict at 100% loss.

**Cause.** The rule that an uplink echoes only to its own site missed a claim that listed both directions, and counted other sites' flows to the site's agents.

**Fix** (`echoes.go`). An uplink is known by either direction, and by its flows to targets.

**Test.** `TestASecondFaultHasAVerdictOfItsOwn`.
