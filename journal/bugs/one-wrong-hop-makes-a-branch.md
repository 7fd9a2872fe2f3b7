# One wrong hop put three sites' traffic on a fault's list

**Found by.** `TestAdviceAgreesWithTheTruth/internet`, once other fixes had changed which traces its run makes.

**How it showed.** For one link of 60, 820 of 1,787 rows were not hurt, and the share of listed traffic that was hurt fell to 93.7%.

**Cause.** One flow of some thousands across the link had two hops of another egress before it, where the true router answers each asker once a second. That one trace made a branch from their router, so all its traffic was taken to run beside the fault. Longer branches were suspected first, but the figures were the same without them. Why the trace was wrong is not known.

**Fix.** Fixed in the list. A step that one flow alone takes between two addresses with 128 flows or more, where all others come from another router, makes no branch. The flow itself still counts as crossing.

**Test.** `TestOneWrongHopMakesNoBranch`. The test that showed it gives 99.8%, and still lists 96.9% of the hurt traffic.

**Cost.** A true branch that 1 of 128 flows or more takes is missed, as one that none takes always was.

## A way to get such a trace

The shard fills a hole from flows that came from the same site or gateway and went on to the same address. That holds for least-cost routes, but egresses share both and part by policy. Where one egress's router rations its replies, only the other's flows are witnesses, and nothing contests them.

**Fix** (`chart/notes.go`). Up to two hops from the site, and in any run of holes, witnesses must be of the same egress.

**Test.** `TestHolesAreNotFilledFromAnotherEgress`: 20 wrong fills of 20 before, in both of its cases, and none now. The first run could not be replayed, so this is a cause of such traces, and not proved to be that one's.

**Cost.** An egress has fewer witnesses for its first hops.
