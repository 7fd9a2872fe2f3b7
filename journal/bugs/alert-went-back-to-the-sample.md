# A repaired fault's alert went back to the sample

**Found by** a tester (a model) who read the fix to `impact`.

**How it showed.** Once a fault was repaired, its alert's summary gave the count from before the survey. A webhook, which is not told of a new count, so never had the true one in a summary.

**Cause.** The summary is worded from the last named version in the history, which was stored as the name was given.

**Fix.** It takes the sites and prefixes from the latest version, once that is no sample.

**Test.** `TestARepairedFaultsSummaryKeepsItsWholeCount`.
