# A provider in a hidden tunnel left no doubt in the answer

**Found by** a study of wrong names (model-run).

**How it showed.** The link was right, but `asns` held the hidden provider's two neighbours, and the page said to call them.

**Cause.** An earlier fix finds such a network by the other end of the far address's /31. A list of whole blocks has no such entry.

**Fix.** No probe tells this from a plain border, so the answer claims less. A border is marked as unsure unless the near network or an exchange numbered its far end,
or one of its addresses is listed alone. If a third network numbered it, the doubt names that one.

**Test.** `TestABorderThatMayHideANetworkIsUnsure`. One case of `TestABorderRouterIsKnownByWhatLiesBehindIt` demanded no doubt at such a border, and now demands one.

**Cost.** More borders are unsure, and planned work by AS does not hold an unsure border's page. Listing its address alone settles that.
**Left.** The hidden network is still missing from `asns`, and the doubt is worded as one about the far router.
