# A site column that matched no agent ended all paging

**Found by** a tester (a model), on real processes.

**How it showed.** A dead link with a quarter of all traffic had a share of 1.6e-8, and was a warning. The list had a remark column `Site Name` from before an upgrade, or `#N/A` for its sites.

**Causes.** The state did not know which release had taken a list: it took any list set by a command for this release's. That also kept the log silent about every stored list of the last two releases. A `#` in a column of text, or in quotes, was never checked for a spreadsheet's errors. And weight at a site with no agent was in the total, but on no flow.

**Fix.** A setting notes that this release took it, and only then is its site column read. Every cell is checked for errors. The centre spreads the weight of sites with no agent over all sites, and deals again when a listed site comes or goes. Spreading only prefixes with no known site was rejected: `AMS` 900 beside `fra` 1 would still have paged nobody.

**Tests.** `TestASiteColumnThatAnEarlierReleaseIgnoredCountsOnlyOnceTheListIsSetAgain`, `TestAListThatWouldNowBeRefusedStillLoadsAndIsPointedOut`, `TestWhatIsNoSiteIsRefused`, `TestWeightAtASiteWithNoAgentIsSpreadOverTheOthers`, `TestTrafficAtAMisspeltSiteStillCounts`.

**Cost.** While a busy site has no agent, a fault at another site shows more than its true share. Each listed site that comes or goes costs a pass over the targets. The log has a new kind of entry, by which a salvage keeps an earlier release's list as it was meant.
