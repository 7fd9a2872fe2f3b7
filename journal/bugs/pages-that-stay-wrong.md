# Four faults in what pages

**Found by** reading [the journal](../paging-by-impact.md), and an independent check of verdicts by a model. Two are fixed, and two are eased.

## Harm with no name that began with named faults did not page

**Cause.** It may be only the replies that cross them, and no probe tells. All such harm was muted, even 15% of traffic beside a link that carried 2%.

**Fix.** It is muted only up to twice the traffic of one named fault, or a third of that of several that lie apart. Other such harm has a reason of its own, which is graded like any.
The rule is in the solver, so a released log replays as it did.

**Tried before.** Paging all of it added a page in 7 of 16 router faults. Paging only when it hurts more than the named faults together missed a way back on 20% of traffic beside others on 27%.

**A bug that the fix made.** At first any harm beside several faults paged. `TestASilenceOnOneNetworkHidesItsFaultsAndNoOthers` then got a page for an echo, as did 4 of 40 seeds in virtual time.
Those echoes were at most 15% of their causes' traffic, and the way back 63% or more. The third lies between, and was chosen from these runs.

**Figures.** On three-transits, 8 of 10 runs with such a fault now page for it, where none did. It adds no page in 40 runs with two named faults alone, nor in 37 router faults.

**Tests.** `TestHarmThatBeginsWithNamedFaultsPages`, `TestHarmFarLargerThanTheFaultThatBeganWithItPages`; `TestTheRepliesThatCrossARouterDoNotPage` and `TestTheRepliesThatCrossTwoFaultsDoNotPage` hold the other side.

**Cost.** An unusually large echo pages. **Left:** a real fault that is small beside the named ones that began with it still waits until they end. `TestKnownHarmThatBeginsWithALargerFaultInTransitDoesNotPage` is expected to fail.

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

**Cause.** The solver names each link before the router, and a name pages at once. That showed in 1 of 66 router faults on tiny generated networks, and in one known case.

**Fix.** A verdict that began within 3 s of one that has paged, and shares an address or a link with it, waits 20 s. If it is merged meanwhile it never pages. It pages at once if the first goes, or if it is the louder.
That mended the one in 66, and held no other page in the 48 runs that were repeated.

**Test.** `TestASecondLinkAtARouterThatHasPagedWaitsToBeMerged`. **Cost.** The second of two real faults that begin together at one router pages 20 s late.

**Left.** `TestARouterPagesOnce` is still expected to fail. Its router answers from 13 addresses, and the two first claims start at different ones. The router is named 17 s later,
and a link from an address that is not joined to it keeps a verdict to the end. Nothing in the verdicts ties them together, and holding back every page that begins with another would delay faults that have nothing in common.

## A second look at the smaller fault

Nothing was changed. On three seeds of `TestHarmThatBeginsWithALargerNamedFaultPages`, the way back had a verdict in only one, with 16% of traffic beside the named link's 25%.
In the other two it had none, so a lower bar for paging would not mend it. That link leaves the site's own gateway, which the site's replies cannot do. A rule from that fits first links only, and [was built later](uplink-muted-other-sites.md).
