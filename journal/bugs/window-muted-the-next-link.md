# A link's window muted a fault on the next link

- **Found by** a model (a model), in a run on real processes. A segment that listed the window's link and the next, in both directions, did not page.
- **Cause.** A direction that no trace takes is listed as the other's mirror image. The next link's image ends at the window's address, and any link into that address passed for the window's, by its subnet.
- **Fix.** Not if the evidence traces it only the other way.
- **Test:** `TestALinksWindowHoldsNoClaimOfBothDirectionsOfTheNextLink`.
- **Cost.** None. A verdict whose sample of flows lacks the next link is still muted.
