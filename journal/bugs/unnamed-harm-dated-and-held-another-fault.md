# Harm with no name dated another fault, and held it open

**Found by** a tester who ran pairs of faults with real agents and Alertmanager.

**How it showed.**
1. A quarter of traffic was dead with no name. A minute later an uplink died, and took that verdict's id and date. Under a silence on the uplink's network the pager resolved the live outage.
2. A repaired link stayed critical for as long as an unrelated fault with no name hurt some of its flows.

**Cause.** Only a named fault takes its flows out of other panels. So the uplink was dated by flows that were dead already, and seemed to be what the
first verdict had foretold. And the repaired link's panel, and then its vigil's, went on losing probes.

**Fix** (`shadow.go`). Flows across a place where all suffer under an open verdict with no name are left out of another fault's date, and out of the panel of a named place,
unless fewer than a third would be left. The verdict with no name leaves out nothing, so two verdicts cannot clear each other.

**Test.** `TestASecondFaultHasAVerdictOfItsOwn/before_a_later_outage`, and `TestANamedLinkEndsWithItsOwnFaultBesideAnUnnamedOne`, which has the link that is not repaired too.

**Cost.** None was seen. In four seeds the link cleared 9 to 11 s after its repair.

**What is left.** Harm that spares flows, as on one of several ways back, casts no shadow. Nor does one over more than two thirds of the link's flows.
