# A dead member was cleared if lighter loss had ended before its verdict opened

**Found by** a written case, left open by [an earlier fix](dead-member-cleared-with-unnamed-loss.md).

**How it showed.** A link lost 10% for 4 s, and all of one flow in 16 for longer. Its verdict was cleared half a minute later, and came back or got a second id.

**Cause.** The earlier note guessed that the trial had not yet told the dead flows from the others. It had. But loss that stops passes for bursts, and under bursts no flow was put forward as far worse, since one burst can take all of a flow's few probes.

**Fix** (`plainlyOver` in `solve/worse.go`). Under bursts each probe of the flow is set against what the whole panel lost in the same half second. A burst then says nothing, and a loss in a pause says much.

On the seed that was left, the link was named in the 4 s, before any dead flow stood out, and a trial puts no flows forward while its witnesses are calm.
So a flow across a name that loses 12 probes in a row during the hold-down, while its target answers others, now becomes a witness too (`watchDead` in `solve/sample.go`).

**Test.** `TestADeadMemberKeepsItsVerdictAfterAMomentOfOtherLoss`. It was cleared on 9 seeds of 20 before, on 1 with the first part, and on none with both.

**Cost.** A flow that dies of something else can now hold a verdict on bursts open too, until the hop past the place excuses it.
