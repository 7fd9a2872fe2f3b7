# A link that drops half of its flows has no name beside a drained one

**Found by** a tester (model-run), on real processes. **Open.** No change was made.

**How it showed.** One of three branches is drained. Then another drops half of its flows. The verdict stays `undetermined`, and says that flows end at one router. Without the drain, the link is named.

**Cause.** To `adrift` in `solve/deadend.go`, a branch that no traffic crosses may be a dead one that the flows have moved onto.

**Test.** `TestKnownALinkThatDropsHalfItsFlowsHasNoNameBesideADrainedOne`, an expected failure. It showed on 4 seeds of 4.
