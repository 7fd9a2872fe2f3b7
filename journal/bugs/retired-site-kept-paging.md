# A retired site's verdict kept paging

**Found by** an independent check (model-run).

**How it showed.** It was still open 7 minutes after `cluster retire-site`, and went after 10.

**Cause.** Such a verdict goes after a minute if its agents have no steady probes. But a flow's rate stands still while a trial orders probes on it, and the verdict's own trial never stopped ordering.
The earlier test ended the rates by hand, and so missed this.

**Fix.** A live flow with no result for 90 s adds to no rate, until results come again.

**Test.** `TestAVerdictGoesSoonAfterItsSitesAreRetired`: it goes about a minute after the retirement, and took 600 s.

**Also.** Sites that were retired within 10 s of their last report never counted as silent, so their verdict took 10 minutes. A retired site now counts as silent until 45 s after that report,
which costs its verdict up to 35 s. `TestAVerdictGoesSoonAfterSitesThatAreRetiredAsTheyStop` replaces an expected failure that bypassed the hub.
