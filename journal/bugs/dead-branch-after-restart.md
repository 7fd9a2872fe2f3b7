# A dead branch was forgotten when agents restarted

**Found by** a tester, on real processes. A named dead link lost its name when agents restarted in turn, and its verdict 10 minutes later. A link that died during a restart got no verdict.

**Cause.** Only flows that had once answered were evidence. An agent dropped a new flow whose trace did not arrive, and a shard hid any that it was told of.

**Fix.** An agent keeps up to four such flows for each router address, if living flows to the same target go on from there to another router (`agent/stranded.go`). A shard checks that for itself, and shows them unless flows that once worked have died on a link out of there: those say more (`tally/stranded.go`). The solver treats them as in [flows-on-a-dead-branch](flows-on-a-dead-branch.md). They count in no link's totals.

**Test.** The days with restarts in `TestFlowsThatEndInABlackHole`.

**Cost.** The name does not come back, since no trace shows the branch. A second, `undetermined` verdict lists the link 30 to 65 s after the restarts, and stays while it is dead. Its share of traffic counts only the kept flows: 3% where a third was lost. Agents of earlier releases keep no such flows.

**Wrong guesses.** The new harm was first filed as an echo of the verdict that was out of sight. Trials also moved to "the link into silence", by which no flow can be drawn whose path simply ends, and came out clean.

**Left.** If the dead link is the only way to its targets, nothing tells it from dead targets after a restart.

## The fix was undone

A tester (model-run) showed on real processes that it was worse than the bug: see [firewall-taken-for-a-dead-branch](firewall-taken-for-a-dead-branch.md). [A narrower rule](restart-hid-the-dead-flows.md) has since mended it for verdicts that are already open.
