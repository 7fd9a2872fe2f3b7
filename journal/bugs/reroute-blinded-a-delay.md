# A reroute on an earlier hop blinded a named delay

**Found by** an independent check of the fixes to the verdicts, made by a model.

**How it showed.** A link was named for 60 ms, and then traffic came to it by another way. The verdict said that nothing probed the place.
It did not clear on repair, hid the next delay there, and was dropped after ten minutes while the delay lasted.

**Cause.** A flow that is younger than the fault takes its usual round trip from one that was kept for the whole way from its site. No flow had such a way any more.

**Fix.** A trial also keeps what each step added to the round trip before the onset. A flow on a new way is late by as much as the finding's steps exceed that in its trace.

**Test.** `TestANamedDelayOutlastsARerouteBeforeIt`. The fix was checked in virtual time only.

**Cost.** A trial of a delay keeps up to 8,192 round trips, not 4,096.

**A wrong guess.** At first such a flow got only its destination's round trip. Its hops then said nothing, and the link widened to a segment of three.

**Later.** A reroute that changed the address at the link's near end was [still as blind](reroute-left-a-delay-open.md).
