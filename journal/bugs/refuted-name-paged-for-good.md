# A refuted name paged for good

**Found by** an outside tester, in an hour with 3,000 agents.

**How it showed.** Four verdicts were `refuted` and still critical after the last repair, one for 46 minutes. Another went on being held by a maintenance window, so that a later fault never paged.

**Cause.** A severity never fell, since an alert that grows quieter reads as a repair. The verdict also kept its last name, by which a window held it, and witnesses that no other explanation could take over.

**Fix.** A name that has been refuted for 45 s is given up, and the verdict gets `refuted_at`. It loses `last_named` and the name's figures, and is graded anew as harm with no place.
Its alert ends as `refuted`, or goes on as `replaced` with no network if the harm is large. Its witnesses stay, as those of unplaced harm, and get a new trial and a [hush](../the-hush.md).

Closing it and opening a successor would have needed less code. But true names are refuted too, for 80 and 90 s in two runs on one network, and their faults would have been shown as over.

**Test.** `TestANameThatStaysRefutedGivesUpItsSeverityAndItsWindow`, `TestARefutedNameStopsPaging` and `TestLargeHarmPagesOnWithoutItsRefutedNetwork`.

**Cost.** A true name that stays refuted for 45 s stops paging if it hurts under 1% of traffic, until it is named again. A window still holds a refuted name for those 45 s.

**Still open.** A second tester showed that an id which has given up a true name can take a later fault's, with its own date, and beside that fault's id: 4 seeds of 4. The first cause is older: 15% loss on a way back refutes a link that loses 4%. `TestKnownAnIDThatGaveUpItsNameTakesALaterFaults` runs it.
