# The end of an outage passed for a limit that follows the load

**Found by** `TestFlapsThatSlowDownKeepTheirVerdict`, once other fixes had changed the probing.

**How it showed.** A link was down 2 s in every 10, and had its first verdict after 65 s.

**Cause.** A trial saw one outage, too short to rule out a limit. The calm after it counted for one, so the trial gave up 2 s before the next.
The guessed limit then silenced three more outages. Only the longest outage was evidence, however many there were.

**Fix.** A trial that has seen what looks like an outage gets the whole test. Outages add up in `blackout`.

**Left.** Of 20 start times, 6 lack an open verdict at some time from 40 to 50 s after the first outage, where 8 did. On one of them it is cleared in a pause, as it was before.
This is still open. After later fixes it shows on 3 of 60 seeds and start times: see `TestKnownFlapsHaveNoVerdictAfter40Seconds`.

**Tried and failed.** Going on past the whole test while the outages' evidence is over `Margin` helped none of the six.
Four have 10 to 13 of the 14 that rules out a limit. Asking less was not tried, since it could name a policer.
