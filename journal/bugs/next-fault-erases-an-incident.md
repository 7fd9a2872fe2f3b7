# A rightly named incident left its report when another provider failed as it was repaired

- **Found by** a tester (a model), on real processes: 90 s of named loss became 0 minutes.
- **Cause.** Its witnesses never got well, so it was refuted and merged. A merged verdict counts under its heir, but the heir counts only from its own start.
- **Fix.** A name that had stood for a minute when its heir began is charged up to then, with no repair seen.
- **Wrong guess:** that the heir's start would be known. Its flows were never seen well, so it reads "or earlier".
- **Test:** `TestANameThatStoodUntilAnotherFaultBeganIsCharged`.
- **Cost.** The minute is a judgement. A wrong name that stands so long, and is then merged into a verdict dated later, is now charged. How often that happens was not measured.
