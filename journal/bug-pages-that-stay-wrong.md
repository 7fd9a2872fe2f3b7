# Four faults in what pages, all still open

**Found by** reading [the journal](paging-by-impact.md), and an independent check of verdicts by a model.

| how it shows | cause, and why it stays | expected to fail |
| --- | --- | --- |
| A page that starts unnamed never gets its `asn`. | Labels are an alert's identity, so adding one pages again. The manual promises that it does not. The `call` annotation has the name. | `TestAPageThatStartsUnnamedGetsItsNetwork` |
| An `unconfirmed` end shows as resolved. | Receivers have two states, and the manual promises this end. Firing on would page for ever for a link that routes have left. | `TestAFaultLostFromSightIsNotShownAsResolved` |
| A router's links page one by one. | The solver names each before the router, and a name pages at once. None of 70 router faults on three-transits showed it, and 1 of 40 on tiny generated networks did. No fix was tried. | `TestARouterPagesOnce` |
| Unnamed harm that begins with several named faults does not page. | The solver cannot tell it from replies that cross them. | `TestHarmThatBeginsWithNamedFaultsPages` |

For the last, paging all such harm would have added a page in 7 of 16 router faults. Paging it when it hurts more traffic than those faults together was tried.
That paged one of two cases and added no page in the 16, but by a thin margin: one true echo read 14% of traffic beside its router's 13%.
