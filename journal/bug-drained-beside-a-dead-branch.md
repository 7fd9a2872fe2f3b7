# A drained branch was named beside a dead one

**Found by** two independent checks (model-run) of the rules for [moved flows](bug-drained-branch-named-after-a-cut.md) and for dead flows after a restart, on real processes.

**How it showed.** One of three branches dies, and a healthy one is drained 15 s later. The drained one was named. And a dead link that was repaired and drained at once stayed named, beside a sibling that drops a fifth of its flows.

**Cause.** A drained link's living flows are traced elsewhere. Those that die elsewhere keep their old paths, so it passed for a link on which all flows die.

**Fix** (`solve/forsaken.go`). Dead flows are no proof against a link if its router moved flows to parallel branches as they died, or if the link has kept under two thirds of the share that a rehash would leave it. The doubt lasts until three flows are seen to reach its far end, for at most a day. The solver's checkpoint holds it.

**Test.** `TestAHealthyBranchThatIsDrainedBesideADeadOneIsNotNamed` and `TestALinkThatIsRepairedAndDrainedBesideAFirewallLosesItsName`. Each bug showed on 6 seeds of 6. The first now shows on none of 8, also with a restart, a late drain or a link that is dead both ways. In the second the name goes within 15 s on 7 seeds of 8, and after 21 s on the other. It was not tried on real processes.

**Cost.** A link that is really dead can be `undetermined` for as long as it is:

| day | seeds on which it is |
| --- | --- |
| A sibling is drained 3 s after it dies | nearly all of 8 |
| It is named, and then a sibling is drained, with two agents a site | 4 of 8 |
| It is named, and then a third branch is added | 3 of 8 |

**Wrong guesses.**

- The drained link's own trial sees no flow leave, since it opens after they have. Other faults' trials do.
- Moves from before the harm counted at first. A backlog brought some, and the dead link of `TestADrainedBranchIsNotNamedAfterTwoMovesInACut` got no name.
- With no memory, a later trial or a restart named the link again.
- Waiting for traces that stop short let the name show for a second: a claim is ready after one lost probe a flow.

**Left.**

- If one branch dies in the second in which another is drained, the drained one was named on 1 seed of 8, 74 s later.
- `overtaken` can still leave one of two branches `undetermined` if they die together within 90 s of a move onto one. Without it a firewall and a rehash name a healthy link on 26 seeds of 30.
- If the next link dies while agents restart, and the named one is repaired, the next one often gets no name.
