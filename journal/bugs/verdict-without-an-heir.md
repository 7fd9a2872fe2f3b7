# An open verdict could vanish at a handover, or after a crash of the solver

**Found by** reading the code, after `TestEveryQuickFault` on seed 16579914 saw v-3.1 go while its fault lasted. That run's files are gone, so **it is not proved that either was its cause**.
Both show in virtual time, as a verdict that leaves the answer without clearing.

## An answer that a handover overtook

**Cause.** A new generation inherits the verdicts that are committed at its birth. The log refused the old generation's later outputs, but not its answers.
A verdict that began in such an answer had no heir, and the next answer lacked it. The answer could even be that of a copy which had just been overruled.

**Fix.** `State.Bequeath` notes the last cut, and no answer up to that cut is taken afterwards. Earlier releases' logs replay as before.

**Test.** `TestAnAnswerThatAHandoverOvertakesLosesNoVerdict`.

**Cost.** The answers in flight at a birth are dropped, and their news waits until the new generation has found it.

## A solver that started afresh within a generation

**Cause.** After 3 s of panics, or one at a handover's first cut, the hub replaces its solver. That is no birth, so nothing was inherited.
What it had not found again in 20 s was gone, and its ids began again at v-1, for whatever it found first.

**Fix.** The solver's shard keeps the verdicts of its last answer, and leaves them to the new solver as it would to a new generation. New ids get one more number.

**Test.** `TestASolverThatStartsAfreshKeepsTheOpenVerdicts`.

**Cost.** The solver's snapshot holds its verdicts twice.
