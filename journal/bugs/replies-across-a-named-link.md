# Prefixes whose replies cross a named link read healthy

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** `verdicts` said `healthy`, and the list said `whole`, until the solver happened to see an echo. `paths` said `at_risk`, but only where a probed flow took that very link.

**Cause.** Only an echo made a list partial. A light loss on one of eight branches gives none for minutes.

**Fix.** Fixed. The survey asks whether probes to any prefix that it has not listed take the fault's links the other way. If so the list is not whole, and what it does not hold is `at_risk`. Those prefixes get no rows, which would make them `faulty` on a guess.

**Test.** `TestTrafficWhoseRepliesMayCrossAFaultIsAtRisk`.

**Cost.** While such a verdict is open, no site or prefix is green, since no trace shows whose replies take the link.
