# Windows that were added at once were refused

**Found by** a tester (a model): 8 of 20 concurrent `maintenance add` commands gave up as throttled.

**Cause.** Each edit replaces the whole list, so one rival wins each round. The command tried 8 times, with no pause.

**Fix.** It tries for two minutes, with random pauses that grow.

**Test.** `TestAnEditOfWindowsOutlastsManyThatOvertakeIt`.

**Cost.** A cluster that throttles for another reason is reported after two minutes.
