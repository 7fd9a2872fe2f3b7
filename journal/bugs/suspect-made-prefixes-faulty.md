# A suspect made most prefixes `faulty`

**Found by** an outside tester, in an hour at Kestrel size.

**How it showed.** Verdicts with no name listed 200,000 to 380,000 of 400,000 prefixes as hurt. All 46 sampled prefixes that no fault touched read `faulty`. On `medium`, one listed 11,489 of 12,000.

**Cause.** A survey took every suspect for a proved place, and health took every row for harm.

**Fix.** A record of suspects is a sample. Only its measured rows are served, or make anything `faulty`. Other traffic across a suspect is `at_risk`, and so is a suspected link or AS. Wide harm is no longer surveyed beyond the flows to its sufferers. A withdrawn name's rows are `at_risk` too.

**Test.** `TestASuspectMakesFaultyOnlyTheTrafficThatMetItsHarm` and `TestASuspectsListHasOnlyWhatWasMeasured`. That verdict on `medium` now lists 64.

**Cost.** Real harm with no name has a short list, and advice only for that: 64 prefixes, where a placed fault hurt 9,529. While wide harm with no name is open, no prefix reads `healthy` unless a site is given too.
