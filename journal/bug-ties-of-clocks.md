# A fast clock still won some ties

**Found by** an independent check (model-run) of [the first fix](bug-recovery-took-a-fast-clock.md), on real processes.

**How it showed.** Of two voters, one started an hour fast, and cluster time stayed an hour ahead. One that was a year fast was believed at its second start.

**Cause.** The guard held only for clocks over 2 hours apart, and only if the earlier was not before the last cut. After one tie it is, by up to a minute.

**Fix.** In every tie at a start, the later clock is believed up to 61 s past the last cut, and no further.

**Test.** `TestNoTieTakesClusterTimeFurtherThanItTakesToShowAnOutage`.
One case of `TestClusterTimeIgnoresOneBadClock` wanted the later clock after a long outage in which the other was set back. A clock that was set forward gives the same readings, and that is now the case there.
The old one became `TestAClockThatWasSetBackInAnOutageHoldsTimeBackOnlyUntilItIsOutvotedOrSet`.

**Cost.** A slow clock in a tie holds cluster time back until it is set or outvoted. What came before the outage is still stale.

**Left.** A lead of up to 61 s for each such start (`TestAFastClockInATieGivesClusterTimeNoLead`). Without it, a clock that stood still would hide an outage.
