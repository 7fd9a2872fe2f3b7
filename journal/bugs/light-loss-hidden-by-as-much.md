# A named 3% link hid another 3% behind it

**Found by** a tester (model-run).

**How it showed.** The second link had no verdict in 105 s, in 5 runs of 5.

**Cause.** A finding explains up to three times its own loss, since a round trip may cross it twice. All of the second link's flows crossed the first.

**Fix** (`ontop.go`). A place whose flows lost just what the finding adds, and now lose half as much again while its other flows do not, gets a trial.
That weighs only flows across the named link, and takes their loss for its background. The first trial then leaves those flows to it.
The second link had a verdict within 90 s in 20 runs of 20.

**Rejected.** A raised background for all flows. Those that avoid the first fault would then pass for well, and clear the true place. So would replies from before it.

**What failed.** Opening the trial at once. An agent that went dark behind a named uplink then got a verdict of its own, so the rise must last 8 s.

**Test.** `ontop.txt`.

**Cost.** Without those flows the first name can widen to a segment, or be tested again for some seconds. The second verdict can read `covered`.
**Left.** Loss behind a named router or bursts is still hidden up to three times their rate. So is a fault that all of the named link's flows cross.
