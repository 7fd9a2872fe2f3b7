# A rehash onto a slower way back stayed named

**Found by** an independent check (model-run).

**How it showed.** A router spread replies anew over ways of unequal length. No trace changed, and the flows that got the long way were named `return_path` for good.

**Cause.** Only traces counted as a sign that routes had changed.

**Fix.** No fault makes a flow quicker. One that gains what another between the same ends has just lost counts as moved (`tally/swaps.go`), and the others between those ends may learn a new round trip even under trial.

**Test.** `TestARehashOfUnequalWaysBackIsNoFault`. Checked in virtual time only.

**Cost.** Each sudden fall of a round trip looks through the flows to that target.

**Left.** It is `undetermined` for 160 s to over 200 s, where 100 s are promised: a flow with no such neighbour learns only between trials. `TestKnownEndings` keeps that row.
