# A voter that returned after an accepted loss was overwritten, or stopped the cluster

Found by a model's independent check of the operator's tools.

**How it showed.** Three checkpoints later its log was deleted and not salvaged. If that log held one more change of members, it stopped the recovered cluster, and the
abandoned history won. Voters restored to before a worker joined could not be recovered at all.

**Cause.** A fork was seen only at an entry that Raft still indexed, and histories were ranked by membership alone.

**Fix.** Checkpoints carry where each of the last 2,048 terms began. A recovery moves terms on to a new era, and a later era outranks. That also shows a
returning log whose last entries were dropped before it knew them to be committed. Between equals, the side with a majority of disks wins even with no leader. An order
overrules workers, since no voter holds their history.

**Test.** `TestRecoveries`, with two planted bugs; `TestAVoterThatReturnsWithALaterMembershipGivesWayToARecovery`; `TestAnOperatorOverrulesAWorkerThatKnowsMore`.

**Cost.** After a recovery that lost nothing, a voter whose log ends in uncommitted entries is set aside and salvaged too.

**Wrong turns and limits.** Checkpoints of earlier versions hold no terms. A fork from before the upgrade is then found only by the scrub, if another node still has the
entries.

A model's attack on this fix found two more ways. Two recoveries by different survivors reached the same era, so eras now follow the clock
(`TestASecondRecoveryOutranksTheFirst`). And empty survivors founded a cluster that the returning voter ignored, so that cluster now says how it was founded
(`TestAVoterHandsOverToEmptyOnesThatAcceptedItsLoss`).
