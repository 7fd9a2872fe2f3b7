# A verdict was cleared as its harm passed to another

**Found by** an outside tester, on a generated network with 40 staggered faults.

**How it showed.** An unnamed fault's verdict was cleared 28 s before the repair, just after a sixth name had made a crowd.

**Cause.** The harm got a stretch, which held the next link, and that was named for another fault. So the harm went to that name, which most of its flows do not cross.
The verdict was left with the witnesses of an earlier fault that had been repaired, and those cleared it.

**Fix.** A stretch joins a name only if most of its flows cross that. A verdict whose only suffering witnesses pass to another is merged into it. Harm with a stretch counts as told from an echo, or its new verdict was merged as one in the same cut.

**A wrong guess** was that named faults further on had explained the witnesses. A guard against that only dealt the dice again, and was dropped.

**Tests.** `TestAStretchJoinsANameInItOnlyIfItsFlowsCrossThat` and `TestAVerdictWhoseHarmPassesToAnotherIsMergedAndNotCleared`.
With only this change, which keeps the dice, the verdict is merged into a placed one that holds the fault.

**Cost.** A fault that shows in holes beside its own name may keep a second verdict.
