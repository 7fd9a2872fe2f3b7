# Flows that moved onto a dead branch got its healthy sibling named

**Found by** a tester, on real processes: one of three branches died, was drained, and was put back while dead. A healthy branch was named in 9 runs of 9, and the dead one read "no traffic crosses the place". A rehash, or a new branch that was dead, did the same.

**Cause.** A trace into a black hole stops at the balancer and contradicts no hop, so the flow keeps its old path. The solver saw a link that drops some of its flows.

**Fix** (`solve/deadend.go`). Before a trial weighs rivals, it finds where its dead flows' own traces stop. If other flows on their old link are well, the rest of their paths is no proof, given any of these:

- the router has a known link that nothing crosses, or a named one;
- flows die so on two of its links;
- flows on its other branches, which are traced again first, have moved.

The verdict is then `undetermined`, with the router's branches as candidates. The gauges remember links that lost their flows for a day. Only the dead flows, or new ones that end there, can show a repair. The old verdict no longer says that nothing crosses the link.

**Test.** `TestFlowsThatEndInABlackHole`, in `test/accuracy`.

**Cost.** A link that drops all probes of some flows is named about a second later, and not at all if its router shows one of those signs. A link on which all flows die is named as before, in 6.5 s in the test. The link that was put back keeps a second verdict. On 16 tiny faults of four heavy classes (`lab bench --loop`, seed 700), 9 were named before and after, with no false blame.

**Wrong guesses.**

- "Flows die on several branches" was not enough. With a hash by ranges, a new first branch takes flows from one sibling only, and the real cluster still named that. Hence the traces of the other branches.
- A later trial has a later onset, saw no moves, and named the sibling after 80 s. An open verdict now carries the doubt.
- A vigil that drew other flows across the suspect cleared the verdict after a restart. One on the whole router lost its flows, whose addresses were not joined.
- Cutting the path in the map was not tried: agents restate the old hops, and link totals would move on a guess.

**Left.** A new dead branch beside a router's only link onward looks just like that link dropping half of its flows: `TestKnownADeadNewBranchBesideTheOnlyLink`.

## The dead link spoke for its sibling

A tester's scenario still named the sibling on 1 seed of 12. Flows that had never left the dead link outnumbered those that had moved onto it, and a link on which all flows die ruled out a dead end. It now does so only if the suspect's own flows cross it. None of the 12 names the sibling, and 12 runs with other dead or lossy branches name the same links at the same times. **Test.** `TestADeadLinkSpeaksForNoSibling`.
