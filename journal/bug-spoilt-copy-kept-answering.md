# A spoilt copy kept answering while a replay judged it

**Found by** reading [the design](bug-crash-and-dissent.md).

**How it showed.** Once a copy had differed from its twin, the cluster went on committing answers from the one that spoke, for as long as the replay took. That can be most of a minute.

**Cause.** The copy that dissented told the log nothing until the replay had ended.

**Fix.** It tells the log at once, and again twice a second. Until that is settled, or has lapsed for 2 s, answers are marked as disputed:
a new name is committed as `undetermined`, and no verdict ends.
A handover that overrules one already drops the verdicts that the log does not hold.

**Tried first.** To commit no answer meanwhile. In 29 rounds of `differing-copy` the watermark then stood for up to 3.7 s, and a longer replay would break the promised 5 s.
To refuse the disputed shard's outputs would make it look lost, which moves copies and throttles agents.

**Tests.** `TestADisputedAnswerNamesNothingNewAndEndsNothing`, `TestAnswersAreDisputedWhileCopiesDiffer` and `TestADisputeLapsesIfItsNodeIsLost`.

**Cost.** Names and ends wait for the replay, for at most a minute, even if the dissenter is the spoilt one. So each copy may do that only once in 5 minutes.

**Left.** What is said before the slower copy has reached the difference is committed (`TestKnownASpoiltCopyIsBelievedUntilItsTwinHasCaughtUp`).
Only waiting for both copies at every cut would end that, and then one death would stop the watermark. A fault that the checkpoint holds still wins.
