# A named fault's impact was added to itself

**Found by** an independent check (model-run) of [counting impact again](impact-frozen-at-naming.md), on real processes.

**How it showed.** A named fault's impact went from 22% to 43%, in 1 run of 4.

**Cause.** The solver took a census for a recount only if its answers came in the cut after the order. In one process they always do, so no test in virtual time could show it. In a cluster the next cut can be logged before the orders.
The answers were then added to the finding's own count, for good. With every answer one cut late, a link with 27% of traffic read 100% within 70 s. That count also decides which harm is taken for the fault's echo.

**Fix** (`takeCensus`). All shards meet an order at the same place in the log, so one cut holds a whole census. Answers are summed only within a cut. They are the finding's own count unless it has one and a recount was ordered since.
Two censuses of the finding's own, which could also be added up, now replace each other. One that a handover drops is made up for by the next recount.

**Test.** `TestImpactIsTheSameHoweverLateACensusIsAnswered` holds the answers back for 1, 6 and 60 cuts. The run that first showed it was not repeated.

**Cost.** None. A count that an earlier build doubled stays until its finding changes.
