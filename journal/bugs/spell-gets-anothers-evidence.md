# A report gave a spell the evidence of a later one

- **Found by** a tester (a model), on real processes: a spell of 28% loss showed no probes, and then the 8% of the next.
- **Cause.** The history got evidence only as a verdict left the answer, and kept one for each id.
- **Fix.** Each change brings its evidence, which is kept for each spell.
- **Tests:** `TestEachSpellKeepsItsOwnEvidence`, `TestAChangeGoesIntoTheHistoryWithItsEvidence`.
- **Cost.** Evidence is written at each change, and one more is stored for each recurrence.
