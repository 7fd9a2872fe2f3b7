# `replace` and `drain` let go of the only whole history

**Found by** two testers, apart, in code that had not been released.

**How it showed.** Moving a cluster of one left 0 of 1,510,500 probes in its series. Beside two short disks, the third voter was "safe to stop". Two drained voters vouched for each other.

**Cause.** `replace` asked for a spare before it added the new voter, when nobody could be fetching. And a node counted as whole unless it was stuck, which one with a short disk never is.

**Fix.** The ledger asks as each removal begins, whichever command it is part of. A node states its standing: whole, fetching or short. A drained one does not count. If only short or absent ones would be left, the command refuses and says so. The first version let it go if none answered, which a tester showed by restarting the new node.

**Test.** `TestAReplacementIsAVoterBeforeTheOldOneIsAskedAfter`, `TestTheOnlyWholeHistoryIsNotLetGoBesideShortDisks`, `TestADrainedVoterIsNoSpare`.

**Cost.** `replace` lasts as long as the copy.
