# `lab chaos` took a slow read for a verdict's end

**Found by** `TestEveryQuickFault`, twice on seed 380838130: "went on, and v-1 was gone at 48.8 s".

**Cause.** The checker was wrong. It put answers in the order of their return, but its readers overlap. In the record that was kept:

| called | returned | watermark | verdicts |
| --- | --- | --- | --- |
| 48.560 s | 48.697 s | 45.044 s | v-1, for the first time |
| 48.299 s | 48.765 s | 34.517 s | none |
| 48.677 s | 48.816 s | 45.044 s | v-1 |

The second was called before the first, so it may be older. 94 of that run's 7,092 answers returned after a newer one.

**Fix.** Endings are judged in the order of the watermarks. An answer is dated by the first return of it or of a newer one, so one that was not overtaken keeps its time.
No answer is left out, and a read that goes back without overlapping still breaks the watermark's promise. The kept record now passes.

**Test.** `TestAnAnswerThatIsOvertakenIsJudgedInItsPlace`. The old rule fails it both ways: it also missed a real gap whose read returned after the repair.

**Not proved.** The other run lost its files. There v-11 and v-12 went together, 3 s after a cluster that had been killed was well again. That fits: verdicts begin together while inference catches up.
The fault tests now keep a failed run's files, and log where.

**Wrong guesses.** The order of v-1's candidates had nothing to do with it. Nor had a handover, but looking there found [two real ways to lose a verdict](verdict-without-an-heir.md).

**Cost.** None.
