# A drained branch is named beside a dead one

These two bugs are open. There was no time left to try a fix.

**Found by** two independent checks (model-run) of the rules for [moved flows](bug-drained-branch-named-after-a-cut.md) and for dead flows after a restart, on real processes.

| how it showed | likely cause, from reading | test |
| --- | --- | --- |
| One of three branches dies, and a healthy one is drained 15 s later. The drained one is named, in 10 runs of 10. | Its flows move onto the dead branch and keep their old paths, so it passes for a link on which all flows die. | `TestKnownAHealthyBranchThatIsDrainedBesideADeadOneIsNamed` |
| A dead link is repaired and drained at once, beside a sibling that drops a fifth of its flows. It stays named. | The flows that die at the sibling stop at the same router as before. | `TestKnownALinkThatIsRepairedAndDrainedBesideAFirewallStaysNamed` |

**Two fixes made them worse, and were kept.**

- In the first, if the dead link is dead both ways, `overtaken` now often withholds its true name: it was named in 10 of 24 runs, against 21. Without that rule a firewall and a rehash name a healthy link on 26 seeds of 30, which is worse.
- In the second, a restart of the agents used to end the name. `lendPath` now gives a revived flow its old path, so the name comes back. Without revival, a link that drops half its flows is `cleared` after any restart, which is worse.

**To try.** Doubt the path of every dead flow that stops at a router whose other branch is already named dead, and let a lent path keep a verdict open but never name it.
