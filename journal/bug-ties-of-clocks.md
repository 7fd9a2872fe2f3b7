# A fast clock still won some ties

**Found by** an independent check (model-run) of [the first fix](bug-recovery-took-a-fast-clock.md), on real processes.

**How it showed.** Of two voters, one started an hour fast, and cluster time stayed an hour ahead. One that was a year fast was believed at its second start.

**Cause.** The guard held only for clocks over 2 hours apart, and only if the earlier was not before the last cut. After one tie it is, by up to a minute.

**Tried, and undone.** In every tie at a start, the later clock was believed only up to 61 s past the last cut. To pass, the case "one set back in an outage" of
`TestClusterTimeIgnoresOneBadClock` had been turned into "set forward", which gives the same readings. An independent review refused that, and showed on real
processes that a slow clock then held the watermark 57 s back, so that reads were `stale` where 14f837d served them. The change and the test were both put back.

**Left.** The voters cannot tell the two causes apart. `TestAFastClockInATieGivesClusterTimeNoLead` is the expected failure.
