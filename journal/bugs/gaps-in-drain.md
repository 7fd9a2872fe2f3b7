# `drain` and `remove` can still let some history go

**Open. Found by** reading the fix for [the last short history](drain-let-the-last-short-history-go.md). Each shows in every run of its test, which steps three or fewer archives by hand. None was run on real processes.

| how it shows | cause | test |
| --- | --- | --- |
| 45 hours of 48 go with the only node that kept them. | A node with a shorter `--keep-history` counts as whole. | `TestKnownTheOnlyNodeThatKeepsMoreIsLetGo` |
| History from a lost log goes with the node that brought it back, if no other has copied it yet. They ask every 3 s. | Inherited periods are not compared. | `TestKnownTheOnlyNodeThatHasInheritedIsLetGo` |
| Two removals at once are both allowed beside a short voter, and all history goes. | A node that is being removed does not say that it is leaving. | `TestKnownTwoRemovalsAtOnceCountOnEachOther` |
| The wait has no end, and gives no cause, if the copier's disk hangs. | A copy counts as going well until a step fails, and a step that hangs never does. | `TestKnownTheWaitForACopyThatHangsHasNoEnd` |

In the first three, nothing is lost unless the disk is then wiped.

**Tried.** No fix. Nodes would have to say how far back they keep, what they have inherited, and how far a copy has come.

All four have since been [fixed](voter-left-with-the-only-history.md), and their tests renamed.
