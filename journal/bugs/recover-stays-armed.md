# An accepted loss stayed armed

Found by a model's independent check of the operator's tools.

**How it showed.** After a harmless `cluster recover --accept-loss`, or one that failed, a later outage recovered with no operator. 10 of 110 results were served, and a
list and a revocation were lost.

**Cause.** The order was a flag that every node passed on, and that only a node with a leader cleared. A running non-member kept it for ever.

**Fix.** An order names the runs of the nodes that were up, and is a lease that the running command renews. Only the node that took it passes it on, in answers, so that
one which was held up has lapsed. A node that it admitted goes back to the roll call if it lapses before there is a leader.

**Test.** `TestRecoveries` in the simulator draws harmless, failed and lossy recoveries, with non-members, and then an outage with no operator. `TestPlantedBugsAreCaught`
puts the flag back.

**Cost.** A failing `recover` takes 1.6 s longer, to outwait the lease. One that a further voter walks in on must be repeated.

**Wrong turns and limits.** At first an admission held only once the node had seen a commit, and a late answer could shorten a lease. Seed 1295 showed a voter that the
new leader needed going back to the roll call. It now holds from the first leader, whose entry cannot be taken back.

## A recovery that succeeded exited 1

Found by an independent check (model-run). If `--server` listed the lost voter, the command failed on it though the rest had recovered. A node that cannot be reached is now no error
once another has succeeded (`TestARecoveryThatListsTheLostVoterSucceeds`).

## A recovery gave up a voter that was running

Found by `TestAnOperatorAcceptsTheLossOfAMajorityOfDisks`, which failed now and then on a busy machine. Two empty voters recovered beside the one with all the data, and served 0 of 3 results
until it was salvaged. A voter that had yet to save the new term counted as silent, and the order needed only a majority. The roll call now waits for every voter that answers
(`TestARecoveryWaitsForARunningVoterWithASlowDisk`).

That wait had no end, as an independent check (model-run) then found: a voter with a hung or full disk answers but never saves the term, so the command failed and advised `--force-alone`.
It now lasts 3 s from when the fence is set (`TestARecoveryGoesOnWithoutAVoterWhoseDiskHangs`). As a cost, a voter whose disk takes longer is given up like a silent one.
