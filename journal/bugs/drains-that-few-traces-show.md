# Two kinds of drain passed for repairs

**Found by** `lab days`: seeds 47047 and 47110 of 200 from 47000.

**How it showed.** A named link was drained, and its verdict was `cleared` within 20 s.

**Causes.**

- Three witnesses that were traced on the stretch were proof enough, though another had already been found elsewhere and most had not been traced.
- Round trips were watched only behind silent routers. A router with one address hides its parallel links just as well.

**Fix.** Once a witness has left, half of the rest must be traced. A stretch through a router that does not answer by its link in is read by round trips too.

**Test.** `TestADrainThatTheFirstTracesMissIsNoRepair`. Each case was cleared on 20 seeds of 20 before, and on none after.

**Not fixed.** Seeds 47041 and 47044 are still cleared. No witness there showed another trace, or a shift of its round trip beyond the threshold.

**Cost.** A repair behind such a router stays open as `drained` if the way back changes within 5 s of it.
