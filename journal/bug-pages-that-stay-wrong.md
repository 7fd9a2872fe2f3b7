# Four faults in what pages

**Found by** reading [the journal](paging-by-impact.md), and an independent check of verdicts by a model. Two are fixed, one is eased, and one is open.

## Harm with no name that began with named faults did not page

**Cause.** It may be only the replies that cross them, and no probe tells. All such harm was muted, even 15% of traffic beside a link that carried 2%.

**Fix.** It is muted only where one fault could be behind it: the named ones meet at a router, and one hurts at least half as much traffic. Other such harm has a reason of its own, which is graded like any.
The rule is in the solver, so a released log replays as it did.

**Tried before.** Paging all of it added a page in 7 of 16 router faults. Paging when it hurts more than the named faults together missed a real fault on 4% of traffic beside others on 27%.

**Figures.** On three-transits, 10 of 10 runs with such a fault now page for it, where none did. It added no page in 2 runs with two named faults alone, nor in 37 router faults.

**Tests.** `TestHarmThatBeginsWithNamedFaultsPages`, `TestHarmFarLargerThanTheFaultThatBeganWithItPages`; `TestTheRepliesThatCrossARouterDoNotPage` holds the other side.

**Cost.** The replies that cross several faults at once can page too. **Left:** a real fault that begins with one larger named fault still waits until that ends.

## A page that started unnamed never got its `asn`

**Cause.** Labels are an alert's identity, and were replaced only when one network gave way to another.

**Fix.** The first network replaces them too. The new alert goes out before the old one's end, under the same `key`, so a webhook sees no end and the sample route keeps one incident.

**Test.** `TestAPageThatStartsUnnamedGetsItsNetwork`. The tests that count pages take the two alerts for one.

**Cost.** Alertmanager notifies once more when the name comes, unless the network is silenced.

## A fault lost from sight shows as resolved

Receivers have two states, and the released manual promises this end. Firing on has no better end: the verdict is gone, so no repair can clear it, and a drained link would page for a day.

The warning that follows now has `fault_severity`. With it the sample route puts that warning in the fault's group, so the pager's incident stays open for the hour
(`TestTheSampleRouteKeepsOneIncidentOpenUntilAFaultIsGivenUp`). A webhook must still read `outcome`: `TestAFaultLostFromSightIsNotShownAsResolved` is expected to fail.

## A router's links page one by one

Still open: `TestARouterPagesOnce` is expected to fail. None of 103 other router faults showed it.
In that run the router answers from 13 addresses, and the two first claims start at different ones. The router is named 17 s later, and a link from an address that is not joined to it keeps a verdict to the end.
Nothing in the verdicts ties them together, and holding back every second page that begins with another would break the promise that a name pages at once.
