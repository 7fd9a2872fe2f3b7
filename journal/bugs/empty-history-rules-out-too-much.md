# An empty history ruled out too much

**Found by.** A tester (a model) listed the first as a lead. The fixer found the others by reading.

**How it showed.** `verdicts --history` with a mistyped site exited 0 with nothing. So did a site that does not probe a host that had failed, and a hurt prefix with another `asn`.

**Cause.** History checked no site's name, took a host to fail only for the sites that probe it, and dropped a verdict outside the AS before asking about `may_cross`.

**Fix.** Fixed. A site that is neither active nor in any incident gets 400. The other two are named in `may_cross`.

**Test.** `TestAnEmptyHistoryRulesOutOnlyWhatItCan`.

**Cost.** A retired site that never had an incident gets 400, not an empty list.
