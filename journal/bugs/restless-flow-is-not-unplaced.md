# A restless flow's probes were on no branch, and not unplaced

**Found by** a tester.

**How it showed.** A recorded flow changed branch at every trace. The branches showed 300 of 1,000 probes, and none was unplaced.

**Cause.** A fourth move within six traces is taken for a per-packet balancer, and the hops that differ are hidden. The totals took that guess for a whole path.

**Fix.** Such a path is marked `Restless`, and its probes are unplaced. A hop that a trace itself marks as per-packet is no guess, and counts as before.

**Not done.** Forgetting a recorded flow's moves after a minute, as for live ones, would place them all. But slow recordings would then never find a real balancer, and the solver would see other paths.

**Test.** `TestWhatARestlessFlowsBranchesLackIsUnplaced`: 197 of 200 seeds failed before, and none after.

**Left.** The branches still lack those probes, and how many depends on the order of the files.
