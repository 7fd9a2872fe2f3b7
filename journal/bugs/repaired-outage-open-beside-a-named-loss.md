# A repaired outage stays critical beside a named lossy link

This bug is open.

**Found by** an independent tester, on real processes.

**How it showed.** A link loses 30% both ways and is named. An outage with no name begins with it, further on, and is repaired a minute later. Its verdict was still critical 87 and 158 s after the repair, in 2 runs of 2.

**What is known.** The cause has not been traced, and no fix has been tried. In one run the loss that it showed fell from 100% to 12%, which suggests that it lives on the replies that cross the named link. Before [such faults had their own verdicts](second-fault-taken-for-an-echo.md), this outage had none.

**Expected to fail.** `TestKnownARepairedOutageStaysOpenBesideANamedLoss`.
Its first form showed something else: the lossy link had no name, and its verdict passed for the outage's. It now follows the outage's own verdict, which must begin beside a name.
