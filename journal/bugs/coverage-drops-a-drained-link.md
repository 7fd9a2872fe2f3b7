# Coverage dropped a drained link, and history kept an old figure

**Found by.** A tester (a model), in Chromium at b632c0dd.

**How it showed.** After a drain, Coverage said that nothing was unwatched. History gave 19.8% loss, and the incident's page 21.7%.

**Cause.** Coverage left out every link with no flows. History took the figure from the last change that had a place.

**Fix.** Fixed. A link that a route has left counts as not watched for as long as the map keeps it. History takes the last version's figure.

**Test.** `TestADrainedLinkIsABlindSpot` and `TestHistoryHasTheLastFigureAndKnowsItsEnd`.

**Cost.** A link that is gone for good is a blind spot until the map forgets it.
