# Searches missed incidents

**Found by** an independent check of the pages in a browser.

**How it showed.** Looking up an AS said that no incident names it, while one paged on its link or its prefixes. History found nothing by an affected prefix or site.

**Cause.** A search asked only what a verdict *names*. An undetermined or `destination` verdict has no AS numbers, and history's changes carry no evidence, which is where the affected ends are.

**Fix.** `Verdict.Concerned` gives all that it names, suspects or affects. `Atlas.Concerns` looks up the networks of those, for `/v1/links`, the page and `paths`. History also searches each incident's last whole version.

**Tests.** `TestAVerdictConcernsTheNetworksOfItsSuspectsAndItsPrefixes`, and two new searches in `TestHistoryHasEachIncidentOnceAndCanBeSearched`.

**Cost.** `/v1/links?asn=` has a new field, `incidents`. History knows only the sample of prefixes that a verdict kept, and only for the last 500 verdicts. Networks are looked up in today's list.
