# The replies that cross two named faults paged

**Found by** one failure of `TestASilenceOnOneNetworkHidesItsFaultsAndNoOthers`, with a page for unnamed harm on 2.8% of traffic.

**Cause.** Harm beside several named faults paged above a third of their traffic, which is about 2.6% here. The echo takes a part of the flows of a place, so its share is reckoned from a sample.
When its trial moved on to a site's uplink, that figure reached 46% of the faults' traffic. The third [was chosen](pages-that-stay-wrong.md) from 40 runs in which it reached 15%.

**Fix.** Harm that is seen to spare some flows of its place pages only above all of the faults' traffic. Harm that takes all flows of a place keeps the third.

**Figures.** In virtual time this page came on 4 of 221 seeds, and now on none of 361 that include those. A real fault on a way back beside named faults pages on 72 of 72 runs, as before.

**Test.** `TestAnEchoThatIsReckonedHighDoesNotPage`.

**Cost.** A real fault that spares some flows, and begins with several named faults, now waits for their end unless it hurts more traffic than they do. A new tester showed that in 2 stories of 6. The fix stays: that takes three faults at once and the verdict is still shown, while the false page took two.

**Wrong guesses.** The recount of impact and `beyond` played no part in the failed seeds that were traced: both faults counted as causes, with steady shares.
Reckoning only from flows drawn for the last suspect was no steadier, and reached 70%.

**Left.** Four of the 361 seeds would still fail the wall-clock test, in other ways. On 158, 202 and 373 the smaller fault is taken for a limit and gets no name within the minute, which is a known issue.
On 385 an echo on 1% of traffic is shown for 4 s as too slight to place, before it is put down to the faults, and pages.
On 259 and 330 one verdict alerts twice, as its first answer lists one site and the next three. The wall-clock test silences that verdict.
