# A router's own delay got a healthy link named

**Found by** a tester (model-run).

**How it showed.** Beside a 30 ms link, a router that answered 70 ms late got the link before it named. One that had been 22 ms late when it was timed got the link after it named. Each did in 5 runs of 5.

**Cause.** Any reply from a third to three times as late as the flows counted as hurt, and any under that as well.

**Fix** (`slowrouter.go`). A link's delay comes in whole crossings. A router whose replies are mostly late by another amount is not heard, and the claim is the segment through it.

**What failed.** Only dropping its replies: the verdict then stayed `undetermined`, waiting to hear from that router.

**Tests.** `slowrouter.txt`.

**Cost.** A segment in place of a link. **Left.** A router whose own delay has changed by within a tenth of the link's still misleads.

**Half and twice** passed for crossings too. They now do only if a second router is late by the same share. A router 60 ms late before a 30 ms link got the healthy link named on 17 seeds of 20.

**A router that was timed on under three flows** was always heard. One that had been slow has few usable round trips for that very reason, so the second script was false on 3 seeds of 20. One flow is now enough to stop hearing it. It is now right on all 20.

**One flow was too few.** With that rule, a second delay's verdict read `may_be_echo` for one cut in `TestASecondFaultHasAVerdictOfItsOwn`. It now takes two flows, and that test passes. How the one led to the other was not traced.

**One flow is enough where it is late by less than its flow.** With a constant added to the seed of the draws, the second script named the link after the router again. Only one flow had timed it, at 0.27 of a crossing, so it was heard, and its replies passed for timely.
The two flows were asked for since a reply's own way back may add delay. That cannot make part of a crossing, so one flow now mutes a router that is late by less than a whole one.
It showed on none of 60 other runs, so the test holds the counts of that look.
