# Flows the other way cleared a link

**Found by** the closed-loop runs on fresh seeds.

**How it showed.** `lab bench --loop --class plain --runs 1 --family internet --seed 11030` cut a segment down, and dropped the faulty link from the hole that hid it.

**Cause.** A link was cleared by every flow that met its near router and its far address, in any order and at any distance. Those that came back through both were well.

**Fix.** `gainsOver` counts only the flows that take the link. Holes, parallel links and narrowing all use it.

**Test.** `TestOnlyFlowsThatTakeALinkClearIt`. With this fix alone, the run makes no false claim.

**Wrong guess.** It also seemed to explain `mesh` 11041, which it does not change.

**Cost.** See [what these fixes cost together](false-claims-on-fresh-seeds.md).
