# A route that flaps into a black hole

**Found by** an outside tester, on b632c0dd, with no script.

**How it showed.** It had no verdict for minutes, and was then cleared in its pauses.

**Now.** Six rhythms, from 3 s in 10 to 20 s in 50, were run on two seeds each. All had a verdict within 10 to 41 s, with no change made for this bug.
Five of the twelve runs, all with spells of 10 s or more, were cleared in the first pause that they saw, and came back under their ids. None of those ids was cleared in a later pause. One run also got a second id.

**Cause of what is left.** A first pause that outlasts the hold-down looks just as a repair does. A hold-down of 25 s for every dead end was considered, and not tried: it would delay each true repair, and a 30 s pause would still pass it.

**Test.** `TestARouteThatFlapsIntoABlackHoleKeepsAVerdict` holds the short spells.

**Later.** A dead end with no name that lasted under 30 s now waits for the longest hold-down, 48 s, if its flows are back on their old paths. That is the cost. Waiting after every short dead end also held up a new branch that was seen to be repaired. `TestAFlappingRouteOutlastsItsFirstPause` has spells of 20 s in 50.
A longer first pause, or one after a longer or a named spell, is still a repair in every probe. The goal of 25 s cannot be met as well: `TestKnownAFlappingFaultTakesOver25SecondsToClear`.
