# A provider's silent router between two sites was put down to their own network

**Found by** CI: `TestPastFalseBlame`, on `silent-router` clos 204820840.

**How it showed.** A right segment ran from one site over a hidden hop to another. Its `asns` held only the sites' network, where no fault lay.

**Cause.** Hidden routers were doubted only if the networks at the two ends differed.

**Fix.** They are also doubted if another network has numbered the link by which the path comes back.

**Tests.** That replay, and `TestAHiddenRouterBetweenTwoSitesOfOneNetworkMayBeItsProviders`.

**Cost.** Such a verdict has no `asns`. **Left.** If the sites' network numbers its own uplinks, nothing here shows the provider.
