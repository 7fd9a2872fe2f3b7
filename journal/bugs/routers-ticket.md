# A router's ticket listed healthy links, and too high a range

**Found by.** A tester (a model), in Chromium at b632c0dd.

**How it showed.** For a router that dropped 15%, the ticket listed a link in another network, and a range of 21% to 25%. The graph drew the culprit in the shape that the key calls "not lossy".

**Cause.** The ticket printed the links on which the harm was seen. Loss is measured on round trips, and many replies pass the router again. A lossy router also answers fewer probes, and so passed for one with a limit.

**Fix.** Fixed. A router's ticket lists no links. Its range starts at what two passes would need, which is 11% here. A marked router has the plain shape.

**Test.** `TestARoutersTicketAndGraphBlameOnlyTheRouter`, and in Chromium `TestEveryScreenBlamesALossyRouterAndNothingElse`.

**Cost.** A router's range is about twice as wide. The verdict's `loss` is still that of the round trip, and its `links` are unchanged.
