# Outages were learnt as limits

**Found by** an independent check of the verdicts, made by a model. A later check of the clients saw 50% loss at a router get no verdict.

**How it showed.** A link that was dead for 10 s in every 40 was named three times, and then never. Probes across it fell from 354 to 8 a second.
A steady 30% loss there, and hosts that were switched off, then got no verdict.

**Cause.** Three tests took the end of an outage for the cure of a limit.

- The planner asked a target less, the outage ended, and that was a limit. Each outage lowered it, and made it trusted four times longer.
- The solver took loss that came and went for a policer. It could not count a total loss against one, since rates are capped at 0.995 before they are compared. It then capped the link at 15 probes a second.
- A link that had lost heavily in the last 100 s counted as one that "has been full", even if that loss had been named as a fault.

A target with any limit was also never news, even when it stopped answering.

**Fix.** A target's limit must be shown twice, with free probing between, and the two tests measure for different times. Loss at a rate that was answered before must first last 60 s.
A test ends if the loss stops before the load falls. In the solver, a spell in which nothing gets through is proof of a fault. A cap is never below what the place has carried,
it stays a guess until shown twice, and the loss of a named fault is left out of a flow's past. A long silence is news at a limited target too.

**Tests.** `TestOutagesAreNoLimit` and `TestOneOutageIsNoLimitWhereNoCalmIsKnown` in the planner, and the first three scripts of `internal/solve/testdata/normal.txt`.

**Cost.** A true limit at a target is overrun once more, for about 10 s. One that appears later is overrun for over a minute. A policer is filled once more before its cap is fixed.

**What went wrong on the way.**

- Two tests alone were not enough: outages of 6 to 30 s still taught limits in 23 of 78 patterns. The calm before the loss is the better witness, and left 2.
- Slow targets cannot be tested twice in two minutes. Resting and then freeing them let a hundred overrun together, which showed as a fault. They now get a short-lived limit after one test.
- Counting 98% loss as an outage named a policer that a burst of traces had filled, in 1 of 24 runs. Only a total loss counts now.
- With the probes no longer slowed, a fault's echo outlived it as a second verdict. Its onset had been dated to the present, since the calm after it outweighed it.

**Routers.** At first they kept their one test, since a large fleet must settle below a router's limit in 30 s. But that hurry is for a load that has risen.
A router now has a calm too, and loss that begins at a load which it used to answer gets a target's two tests: `TestAnOutageIsNoLimitAtARouter`, `TestOutagesAreNoLimitAtARouter`.
In 96 plain runs with 374 faults, the share named stayed at 71.7%. Faults with no verdict in 30 s went from 48 to 56, and false claims from 7 to 8.
That looked like a cost, and the fix was nearly undone. But on 96 fresh runs, from seed 7000, it went the other way: 68 to 60 with no verdict, 10 to 5 false, and 72.4% to 72.6% named.
Any change alters later probing, so differences of that size are chance.

**A rising load.** An outage that began just as a router's load rose, and ended during its one test, was still learnt. The hurry is only for a fleet that starts cold, so any router that has had 20 s of calm now gets two tests:
`TestAnOutageAsARoutersLoadRisesIsNoLimit`. A true limit that a rising load meets is overrun a second time, and is kept to within 40 s (`TestALimitThatARisingLoadMeetsIsLearnt`).

**Left.** An outage in a router's first 20 s can still be learnt. A second test there would flood it again, and 3,000 agents need 16 s to settle once. Targets probed 4 times a second got a false limit in 7 of 300 cases of one pattern, before the calm was used.
