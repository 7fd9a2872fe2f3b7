# A fresh solver forgot a closed verdict's witnesses

**Found by** reading [the fix](closed-fault-never-came-back.md) that gave closed verdicts successors.

**How it showed.** A slight delay or a dead host was closed while nobody watched it. After a crash of the solver it never had a verdict again.

**Cause.** A new solver inherits the last answer, and a successor is in none until its witnesses suffer.

**Fix.** The hub and the log keep unlisted successors beside each answer. They are logged only when a record changes, no read serves them, and they are adopted as out of sight.

**Tests.** `TestAClosedVerdictsWitnessesOutlastACrash`, `TestANewEngineInheritsTheWatchOnAClosedVerdictsPlace`.

**Cost.** One more record in the log and in checkpoints for each successor, for up to a day.

**Left.** A solver that is replaced before it has heard of the close has made no successor.
