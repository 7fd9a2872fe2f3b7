# A verdict reopened with only its old witnesses

**Found by** a rerun, on the wall clock, of [the case](eased-delay-was-cleared.md) in which one class loses 30% after an MTU hole.

**How it showed.** The hole's verdict reopened for the class, turned `retesting` 22 s later, and was cleared while the loss went on.

**Cause.** A claim that is wider than the cleared name waits before it reopens that. A trial puts witnesses forward only in a look, and the wait ended between two.
The old witnesses, all of another class, were calm at once, and a trial rests while they are. In virtual time the claim narrowed before the wait was over.

**Fix.** A finding reopens a verdict only in a cut in which its trial has looked.

**Test.** `TestAVerdictReopensOnlyWithTheWitnessesOfItsNewHarm`, which failed on 5 seeds of 5. Slower cuts alone did not show it.

**Cost.** Such a verdict reopens up to 2 s later.
