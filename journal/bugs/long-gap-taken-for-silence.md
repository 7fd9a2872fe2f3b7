# A long gap was taken for a silent region

**Found by** outside workloads, made by a model that wrote none of the code.

**How it showed.** On a network of 309 routers, a claim spanned five "silent" hops, and no five silent routers join its ends. A router had been cut to three replies a second 30 s before.

**Cause.** Holes are filled from other traces, but only up to three hops, since the search grows steeply. A longer gap was not checked at all.

**Fix.** A cheap search asks only whether some trace shows a router inside the gap. If one does, the harm stays `undetermined` until the flows' own hops are filled.

**Test.** `TestALongGapIsNoSilentRegionIfOtherTracesShowARouterInIt`. The network that showed it now has the same 14 right claims, and no false one.

**Cost.** A true silent region of four hops or more is not named if answering routers offer a way of the same length beside it.

**Left.** A short hole can still hide a limited router that no trace shows there. `TestKnownClaims` has a case.
