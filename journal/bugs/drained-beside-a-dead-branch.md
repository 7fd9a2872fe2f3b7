# A drained branch was named beside a dead one

This bug is open: its fix was undone.

**Found by** two independent checks (model-run) of the rules for [moved flows](drained-branch-named-after-a-cut.md) and for dead flows after a restart, on real processes.

**How it showed.** One of three branches dies, and a healthy one is drained 15 s later. The drained one was named. And a dead link that was repaired and drained at once stayed named, beside a sibling that drops a fifth of its flows.

**Cause.** A drained link's living flows are traced elsewhere. Those that die elsewhere keep their old paths, so it passed for a link on which all flows die.

**Tried.** Dead flows were no proof against a link if its router moved flows to parallel branches as they died, or if the link has kept under two thirds of the share that a rehash would leave it. The doubt lasted until three flows were seen to reach its far end, for at most a day.

Each bug had shown on 6 seeds of 6. With that rule the first showed on none of 8, and in the second the name went within 21 s.

**Why it was undone.** A new tester compared both programs on the same seeds. A dead link got no name if its router rehashed, or added or drained a branch, within some seconds of its death. On a link with under 1% of traffic that lost the page, 4 times of 4.
If the dead link was then drained, its verdict was `cleared` on 11 runs of 12, against none before: with no finding, nothing held it as drained. That is worse than the bug.

**To try.** Keep the finding, and withhold only its name, so that the rules for a drained link still hold it.

**Tests.** `TestKnownAHealthyBranchThatIsDrainedBesideADeadOneIsNamed` and `TestKnownALinkThatIsRepairedAndDrainedBesideAFirewallStaysNamed`.

**What its author had measured.** A link that was really dead could stay `undetermined`:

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

- `overtaken` can still leave one of two branches `undetermined` if they die together within 90 s of a move onto one. Without it a firewall and a rehash name a healthy link on 26 seeds of 30.
- If the next link dies while agents restart, and the named one is repaired, the next one often gets no name.
