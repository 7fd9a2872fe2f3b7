# Closing one of two live faults raised a storm

**Found** earlier, and listed with no test.

**How it showed.** Two faults began together and paged. One was closed while it went on, and its successor raised `HopscopeStorm`.

**Cause.** An event counted alerts, and not faults. The same went for a fault that came back into sight, or outlasted a window.

**Fix** (`admit` and `count` in `alert/event.go`). An alert takes the place of an earlier one with the same id, or of a closed or expired one with the same `since` and symptom.

**Test.** `TestAFaultThatAlertsAnewIsNotCountedTowardsAStorm`. It also closes one fault eight times, and checks that a true third fault is still a storm.

**Cost.** An event can page once more for each close.
