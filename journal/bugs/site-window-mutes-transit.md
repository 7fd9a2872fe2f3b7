# A site's window muted a named link in a provider's network

- **Found by** a tester (a model), on real processes: 10% loss three links beyond the site got no page.
- **Cause.** The window went by the label `site`. That stays on a verdict that had it while undetermined, so that it does not page twice. It is also given at the first router that answers, which is a provider's if the site's is silent.
- **Fix.** The window asks `BeyondSite`, which counts hops on the site's paths, silent ones too. A verdict that a window has kept from paging also drops the label when it is named in transit.
- **Not done:** to drop the label always. A narrowing claim would page again, and released logs would replay differently.
- **Test:** `TestASitesWindowHoldsNoNameInTransit`.
- **Cost.** A named fault behind the second router of a site pages during that site's window.
