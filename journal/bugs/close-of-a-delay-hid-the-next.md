# Closing a delay hid the next one

**Found by** a tester, before release. The fix in [a harmless longer way back](longer-way-back-stayed-critical.md) made it.

**How it showed.** A 150 ms delay began as an unrelated link was drained, and was closed by hand. It ended, and came back 50 s later. All read `healthy` from then on.

**Cause.** A `close` of a delay with no place that began as routes changed muted delays of that size for 200 s, in which flows learnt them as usual.

**Fix.** That exception is gone. A `close` makes no harm usual.

**Test.** `TestClosingADelayHidesNoLaterOne`. `TestALongerWayBackStaysClosedByHand` asserted the exception, and `TestALongerWayBackThatIsClosedByHandEndsOnlyOnceRoutersShowIt` replaces it.

**Cost.** A harmless longer way back that no router shows gets a new verdict after each `close`. The muting remains where routers do show a longer way.

**Left.** On 3 seeds of 20 the second delay had no verdict after a minute, with no `close` too. That had [another cause](returning-delay-took-its-old-date.md).
