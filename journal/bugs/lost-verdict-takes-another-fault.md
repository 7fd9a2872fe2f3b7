# A verdict that was lost from sight took on another fault

Found by an independent check (model-run).

**How it showed.** Two links lost 10%, each with an undetermined verdict. The targets behind the first were unlisted. Its verdict came to suspect the second link, so that fault had two pages and the first never ended as `unconfirmed`.

**Cause.** A later trial of the second fault had no calm past, so its harm had no date. Such harm meets every earlier onset, and was filed under the oldest open verdict.

**Wrong guess.** `Solver.lost`, which matches harm by its flows, played no part.

**Fix.** Harm with no date joins a verdict that nothing probes only by its place or its ends.

**Test.** `TestALostVerdictTakesOnNoOtherFault`.

**Cost.** None seen.
