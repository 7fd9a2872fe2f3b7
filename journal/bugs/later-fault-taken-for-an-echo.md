# A later fault elsewhere passed for an echo

**Found by** a tester (model-run), with two areas that share no link.

**How it showed.** A 30 ms delay that began 100 s after a named one had no verdict, and all read `healthy` once the first was repaired.
Steady loss on a way back had none beside a link that lost in bursts.

**Cause.** Any delay of a problem's size, and any uneven loss beside bursts, counted as having begun with it.

**Fix** (`later.go`). Harm is no echo of a fault if its flows stayed well for 20 s under it, on the same routes, or if it began later and goes on in the fault's pauses.
A delay's calm counts only at a gauge with so many late replies that it could not have missed them.

**What failed.** The calm alone mended no run with bursts, whose pauses lasted up to 34 s. Comparing the two trials' counts left the runs in which the bursts' trial had ended, so their witnesses are asked too.

**Tests.** `later.txt`.

**Cost.** None seen. **Left.** A later delay that under 15% of a link's flows have, or one within 100 s of a reroute, still passes for an echo.
