# `lab chaos` did not fail on a false all-clear

**Found by** an independent check (model-run) of the tests.

**Cause.** Its checker took only false blame from the scorer. Its history also shows no verdicts during an outage, which would read as an end.

**Fix.** Endings are scored on a history of their own, which holds only what was served. **Test.** `TestAVerdictThatEndsBeforeItsFaultIsFound`.

**Cost.** None seen: 308 rounds on three clusters, with 27 of 91 link faults named, had no false all-clear.

## Its first round could begin too soon

One run at 100,000 results/s on three cores failed on a `stale` read 6 ms into its first round. The refusal was right: the agents had said hello and measured nothing yet,
and an import had made the cluster fresh before that. The first round now waits for fresh reads again. No test shows it, and no limit has changed.
