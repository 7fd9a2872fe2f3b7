# Bursts were closed as a limit on probes

**Found by** day 1090033 of `TestASuspectedAgentClosesNoVerdict`, after other changes moved its probes.

**How it showed.** A verdict on 3% loss in bursts was closed as `no_fault` after two minutes, while the fault went on.

**Cause.** A late trial took the bursts for a limit, and a limit that is shown on most witnesses closes their verdict.

**Fix.** It no longer does if the flows were seen well before, and the loss has paused and come back. Only the witnesses end such a verdict.

**Test.** That day. No other seeds were run.

**Cost.** A verdict at a true policer that fills and empties now waits for its witnesses' hold-down. That was not measured.
