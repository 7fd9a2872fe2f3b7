# Unlisting one host ended an outage's page

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** Sixteen hosts died, and one verdict paged for all. Its prefix was taken off the targets. Ten minutes later the page ended as `unconfirmed`, with fifteen still dead.

**Cause.** Any listed critical verdict on a host stood for the group, even one that no longer paged.

**Fix.** Fixed. One that is unconfirmed, closed or in a maintenance window neither stands for the group nor counts in it, so the next heaviest pages.

**Test.** `TestAnotherHostPagesForAnOutageWhenTheFirstStops`.

**Cost.** Closing the verdict that pages for an outage brings the next one's page at once.
