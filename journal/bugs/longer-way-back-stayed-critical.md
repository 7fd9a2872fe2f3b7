# A harmless longer way back stayed critical

**Found by** an outside tester, on b632c0dd.

**How it showed.** A provider drained one branch and moved all replies to a way that was 30 ms longer, by as many hops. An `undetermined` verdict suspected healthy links for good.

**Cause.** Only flows whose own paths or targets' hop counts changed could end it. Most had kept both.

**Fix.** Traces also show how far each router's replies travel. A delay with no place is closed as `longer_route` if it began as routes changed, and on each timed witness it starts at a router
whose replies changed their hop count then (`solve/turns.go`). An operator's `close` of any delay with no place that began as routes changed has the same effect, since no probe tells it from the longer way.

**Failed tries.** Ending the trials at the close left a second verdict on 2 seeds of 5: flows that are seldom probed had not been slow for 100 s yet.
Muting only harm that was not sure of its way out left one on 2 of 6, since flows that had learnt the delay passed for healthy siblings.
Now unplaced delay of that size to those prefixes is muted for 200 s. A name is not.

**Tests.** `TestALongerWayBackThatRoutersShowBecomesUsual`, `TestALongerWayBackStaysClosedByHand`, `TestADelayPastAWayBackThatChangedLasts`.

**Cost.** A true delay that starts at such a router in the same 25 s is closed too, with a reason that says so. Where those routers are silent, the verdict stays until it is closed.
