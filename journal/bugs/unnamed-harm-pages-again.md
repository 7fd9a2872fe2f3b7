# Unnamed harm pages again as other sites suffer

**Found** earlier, and listed with no test. It is not fixed.

**Cause.** The first alert has a `site` label. Alertmanager knows an alert by its labels, so dropping that one is a new alert, with the same key.

**Why it stays.** Keeping the label would let a silence on one site hide harm to all. Never giving it would stop silences and windows from holding a site's own unnamed trouble. This was reasoned, and no mend was run.

**Narrowed.** Unnamed harm whose suspects all lie in transit [now pages with no site](transit-link-kept-a-site.md).

**Test.** `TestKnownUnnamedHarmPagesAgainAsOtherSitesSuffer` is expected to fail.
