# A repaired delay stayed `drained`, for a shift from an earlier drain

**Found by** `lab days`, seed 5000033.

**Cause.** A common shift of round trips marks a drain that no trace shows, until the round trips come back. One group of witnesses had such a shift from before the repair. Its flows had since lost their usual round trips, so nothing could undo it.

**Fix.** A delay that is seen again at its full size ends the shift. A later drain finds its own.

**Test.** `TestTheShiftOfAnOldDrainGoesWhenTheDelayIsBack`. The day now clears 19 s after the repair.

**Cost.** None seen.

**Wrong guess**, for the second time: flows whose baselines held the delay, and which seem to leave at the repair. They do, but a rule for them did not mend the day, and was taken out.
