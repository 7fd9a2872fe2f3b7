# Pages stayed green without evidence

**Found by** an independent check of the pages in a browser.

**How it showed.** A paused page and an open look-up stayed green for 60 s after the server stopped. A site whose agent had died looked up as "Healthy" for 55 s.

**Cause.** The style gave pages that do not update a minute. A look-up went by the fleet's evidence, and not by that of the sites which watch its paths.

**Fix.** Green lasts 8 s on every page, or 4 s if its evidence was already some seconds old. Paths carry `silent_since` when all their sites lag, and are "Unknown" after 10 s of it.

**Tests.** `TestAPageThatIsNotUpdatedStopsBeingGreen`, in Chromium, and `TestPathsOfSilentSitesAreNotHealthy`.

**Cost.** A paused page of no faults is blank after 8 s.
