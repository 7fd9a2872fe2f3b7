# Flows with other faults outweighed those that cleared a link

**Found by** the closed-loop runs on fresh seeds.

**How it showed.** `lab bench --loop --class plain --runs 1 --family chain --seed 11013` breaks five ways into one router. A segment past that router was named, though about half of the flows across it lost nothing.

**Cause.** The other flows across a rival were summed before their evidence was capped. One that suffered gave up to 4.5 nats, and a well one took 3 at most, so the link was never cleared.

**Fix.** `clearedBySpared` caps each flow at 1.5 nats, for a rival that is to hurt all its flows. A lower cap would let luck clear the true link.

**Test.** `TestWellFlowsClearALinkThoughAsManyOthersSuffer`. With this fix alone, the run says `undetermined`.

**Left.** Well flows still clear nothing where twice as many others suffer.

**Cost.** See [what these fixes cost together](false-claims-on-fresh-seeds.md).
