# The solver's twins differed with many faults open

**Found** in the nodes' logs of two [runs at 2M results/s](../a-throttled-cluster-did-not-recover.md) in four. Once the copy that spoke was overruled. No release had it.

**Cause.** A look asks how much loss the other findings on a flow's path add, and read their rates while their own looks rewrote them. It is the same kind as [an earlier race](looks-raced.md).

**How it was traced.** Twenty nodes each replayed their checkpoint and log through two solvers, one of them restored again and again, and compared every saved field after each cut.
They differed at the same few cuts, about half of the time, however often one was restored. So it was no restore.

**Wrong guesses.** Both copies had just been reloaded, so I spent half an hour on caches that a snapshot lacks. The race detector saw nothing in 14 cuts, at about 40 s each.

**Fix.** A trial keeps its finding's rate as it was indexed. About 690 replayed cuts then agreed, where about ten of them had differed.

**Test.** `TestALookIsOwedWhatOtherFaultsAddedBeforeAnyLook`.

**Two leads, not fixed.** A witness in another fault's shadow leaves the panel and stays in its pair, with legs only if an earlier look drew them. And `wantControls` ranges over a map of spares while it writes the rates that it reads. Neither was seen to make a difference.
