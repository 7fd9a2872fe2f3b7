# A link that was down 2 s in every 10 had no verdict after a minute

**Found by** a review of the waits after bursts. It showed on 2 of 10 start times.

**Cause.** In both runs the trial ended at a guessed limit, for want of evidence that it had once had.
- In one, its second outage looked like the onset, since the calm before it outweighed the first. All before was then left out.
- In the other, two trials came to one place. The later had ruled out a limit, and was dropped as a double.

**Fix.** No onset is sought after a slot in which every probe was lost. Of two such trials, one that has ruled out a limit goes on, unless the other bears out a verdict.

**Tried and failed.** Not giving up on a place that was never well if the trial had seen a long pause. It changed neither run.

**Test.** `TestFlapsHaveAVerdictWithinAMinute`. All 10 start times now have a verdict after a minute.
