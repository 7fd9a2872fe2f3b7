# Clumped loss was cleared on a calm that scarce probes had seen

**Found by** `TestLightOrClumpedLossIsNoRepair`, day 20139, once other fixes had changed the probing.

**How it showed.** A link lost 3% in clumps of 100 ms. Its verdict was `cleared` 4 s after an outage of the cluster.

**Cause.** The backlog held 21 s of steady probes, about 3 a second. They missed most clumps, and still counted as 21 of the 25 s of calm.

**Fix.** `outlasted` counts a slot only as far as its probes would meet a clump. Twice the time, up to 48 s, always does.

**Cost.** Where probes stay scarce, clumped loss clears up to 23 s later.
