# Unnamed harm pages again as other sites suffer

**Found** earlier, and listed with no test. It is not fixed.

**Cause.** The first alert has a `site` label. Alertmanager knows an alert by its labels, so dropping that one is a new alert, with the same key.

**Why it stays.** Keeping the label would let a silence on one site hide harm to all. Never giving it would stop silences and windows from holding a site's own unnamed trouble. This was reasoned, and no mend was run.

**Left to try.** Give unnamed harm no site where all its suspects lie in transit, as for a name.

**Test.** `TestKnownUnnamedHarmPagesAgainAsOtherSitesSuffer` is expected to fail.
