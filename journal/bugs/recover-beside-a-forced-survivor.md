# `recover` revived a cluster beside its forced survivor

**Found by** an outside tester, as a lead. It was then reproduced on the real program.

**How it showed.** Three voters were killed. One restarted with `--force-alone`, and two unwiped. `cluster recover --accept-loss` exited 0, and two clusters at the same three addresses each confirmed a list of their own.

**Cause.** A node of another cluster counted as silent, and an order gives up the silent.

**Fix.** A node agrees to no loss while one of its voters is heard in another cluster that has a leader. All who answer must agree, so one that hears it is enough. The command exits 1, and `cluster list` says what to do.

**Test.** `TestRecoverRevivesNoClusterBesideItsForcedSurvivor`.

**Cost.** To go back to the old cluster, stop the forced one first.

**Left.** A forced node that nobody hears cannot be told from a dead one. Nor does anything stop an old majority that never ceased to serve.

## A lead that is no bug

`recover` is accepted with every real voter up, if `--peers` names two that never started. That reproduces, and the list that was set before was kept.
The disks and flags are those of three voters that were rolled back after growing to five, with the other two lost, which is what the order is for. The refusal before it already says to take such a peer out of `--peers`.
