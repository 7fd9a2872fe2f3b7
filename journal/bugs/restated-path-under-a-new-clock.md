# A path restated under a new clock took earlier probes

**Found by** a tester. The fix for unproved batches had caused it.

**How it showed.** A flow left a lossy link. Its agent, 20 s slow, then restarted with the right time. 114 of the 150 losses moved to the healthy link.

**Cause.** A restated path has its trace's time by the last start's clock, and got this start's offset. So it seemed to show the move 20 s sooner.

**Fix.** A restatement moves no probes if a later move onto its path is known. That is not enough while the move is still in the spool.
So it is also dated by the slowest clock among the agent's known starts, but before its own start. Runs in which no clock is set forward keep their dates.

**Test.** `TestAPathRestatedUnderANewClockMovesNoProbes`: 102 of 200 seeds failed before, and none after.

**Left.** A restatement that comes before its trace is still dated early if the clock was set by under 2 s, or the shard has not heard from the earlier start.
