# A proof listed flows with no path as avoiding the place

**Found by** the recount, in `lab bench --loop --class plain --runs 1 --family scatter --seed 16049`.

**How it showed.** A right verdict's proof had two flows "which were never traced", with empty paths.

**Cause.** No router had answered them. Every flow that was not seen to cross the place was listed, and counted, as avoiding it.

**Fix.** A flow with no hops is left out of those.

**Test.** `TestAFlowWithNoPathIsNotSaidToAvoidAPlace`.

**Cost.** None. Only the proof changes.
