# `lab chaos` did not fail on a false all-clear

**Found by** an independent check (model-run) of the tests.

**Cause.** Its checker took only false blame from the scorer. Its history also shows no verdicts during an outage, which would read as an end.

**Fix.** Endings are scored on a history of their own, which holds only what was served. **Test.** `TestAVerdictThatEndsBeforeItsFaultIsFound`.

**Cost.** None seen: 308 rounds on three clusters, with 27 of 91 link faults named, had no false all-clear.
