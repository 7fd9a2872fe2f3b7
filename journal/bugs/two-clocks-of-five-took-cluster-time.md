# Two wrong clocks of five took cluster time with them

**Found by** an outside tester, at 7273763c.

**How it showed.** With two voters down and 280 ms between the rest, two clocks stepped an hour during an election. The watermark leapt 3,598 s, and stayed ahead.

**Cause.** The middle of the clocks that were heard stood in for the unheard. Only a wait of 1 s, in which a leader had to log the new offsets, kept two of three from winning.

**Fix.** The middle has a say only as far as a majority of all voters must agree with it. Within that, a node that has kept time stays with the clock that has not stepped, as in a tie. This holds for steps of over 2 s: for less, the middle is the better guard against one clock that creeps.

**Test.** `TestTwoClocksOfFiveDoNotMoveClusterTime`.

**Cost.** If cluster time is wrong and two of three clocks are put right, it follows only once a third is, or another voter is back.
