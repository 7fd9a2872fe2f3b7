# Links' totals are far short where routers limit their replies

**Found by** an outside tester: four fifths of results were unplaced at Kestrel size.

**How far.** On `medium` with `shared-limit=0.9`, seed 5512 and no faults, I summed each answered flow's probes along its true path, and held the listed links with no hidden hops to that. The 1,960 links with at least 200 probes had these parts of their true counts.

| | all together | one in ten under | median | one in ten over |
| --- | --- | --- | --- | --- |
| the first 2 minutes | 53% | 20% | 79% | 99% |
| minutes 2 to 4 | 59% | 24% | 82% | 99% |

The 99th percentile was 100%. Links that skip a known router held 42% of all hops of all probes, which is about what the others lack. Series and Kestrel size were not measured.

**Cause.** A trace with a hole puts its probes on one link across the hole, and not on the two that it hides. A probe with one hole among 13 hops is unplaced, so that count overstates each link's error.

**Not fixed.** Placing them once the hole is filled was [tried before](totals-lacked-probes-across-holes.md), and put losses on a healthy link. Where the address after a hole is of one link in, that link is certain, which should mend up to half. It must be done in totals and series alike, and was not tried.

**Test.** `TestKnownALinksTotalsLackTheProbesOfFlowsWithAHoleThere`.
