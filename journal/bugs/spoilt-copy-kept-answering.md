# A spoilt copy kept answering while a replay judged it

**Found by** reading [the design](crash-and-dissent.md).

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

## Why what is left is a limit (way 3)

The promises cover nodes that die, pause, are cut off or lose their disks. A copy that computes wrongly, through bad memory, is none of these, and finding it at all is a bonus.
While its twin is silent, the log holds the same entries whether the copy that speaks is sound or spoilt. A silent twin may be paused for good, and then the watermark must move within 5 s.
So any rule that keeps that promise believes one copy for as long as its twin is silent. A fault in the checkpoint is a fault in two of the three witnesses, which no vote of three survives.

Holding each new name until all 17 twins have agreed, for a second or two at most, would narrow the window and not close it. It would also put the slowest of 34 copies on the path to every verdict.
