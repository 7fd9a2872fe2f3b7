# Surveys starved, and `affected` multiplied two samples

**Found by** an outside tester, with 40 faults open at Kestrel size.

**How it showed.** No name had been surveyed after 95 s. Each served every sampled site with each of 64 prefixes, and as few as 4 rows in 300 were hurt.

**Cause.** A survey took seconds, and they ran one at a time. With no record, and for an echo, the evidence's list of sites was multiplied by its list of prefixes. Health did the same.

**Fix.** [Surveys take about a fifteenth of the work](../one-count-of-what-is-hurt.md), and new names go first. With no record, the rows are the evidence's own flows, and `sample` is set. An echo's prefix gets only the sites that probe it.

**Test.** `TestTwoSamplesAreNeverMultiplied`, `TestNamesAreSurveyedBeforeSuspectsAndNobodyStarves`, `TestASurveyWithADirectoryAsksForNoHosts` and `BenchmarkSurveys`.

**Cost.** The leader keeps a directory of all hosts. One that moves behind another router can be missed for up to 2 minutes. A sprayed stretch is matched by the map only within 3 hops of the fault each way, not 8.
