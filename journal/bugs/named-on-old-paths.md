# After an outage or a restore, a healthy idle link was named

**Found by** an independent tester (model-run), on real processes.

**How it showed.** Traffic moved to another branch while the cluster was down, or in the part of the log that a restore gave up. Then that branch died.
The branch that the traffic had left was named as critical: for good in 5 of 10 outages, and for 6 s after every restore.

**Cause.** There were two.

- Results from [beyond a gap](cleared-beyond-a-gap.md) could clear nothing, but could still name.
- A fresh trace stopped at the dead link, contradicted nothing, and so renewed the old path. The backlog's trace with the new path was then older than the flow's last, and was ignored.

**Fix.** No claim passes while half of its suffering flows are unsure. The harm is undetermined meanwhile.
A flow notes which hops its latest traces only took over, and since when. An overtaken trace from after that time moves the flow if it differs only at those hops.

**Test.** `TestResultsFromBeyondAGapNameNothingUntilPathsAreRestated` and `TestAnOvertakenTraceMovesItsFlowUnlessALaterOneShowsThoseHops`.

**Cost.** 16 bytes a flow, in the snapshot too. A name waits for the backlog or for restated paths, for at most 90 s.

**Wrong guess.** That the doubt alone would do. It ends when the backlog has come, and the ignored traces left the map wrong after that.

**Left.** One date serves all the hops that were taken over. An overtaken trace from before it is still ignored.
After a restore, a link that dies before its restated hops have been traced again stays undetermined, with the right suspects. Restated hops count as guesses until they answer,
and those past a dead link never do. Trusting them would let an agent's own guesses name a link, so that was not tried. `TestADeadLinkIsNamedOnRestatedPaths` is the expected failure.
