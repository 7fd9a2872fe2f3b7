# No leader when only a worker holds its own promotion

**Found by** `TestFreshSeeds`, on chaos seed 536890028509: "the cluster did not recover".

**Cause.** A worker had logged the entry that made it a voter, without knowing it as committed. The leader then came back on an old disk, and all restarted.
The roll call includes the voters of a logged membership, so the worker's log set the floor. No voter reached the floor, and Raft lets no worker stand.
One bad disk is enough, with any number of voters.

**Fix.** Such a worker stands when every voter answers with an earlier log and one is under its floor (`replica/standin.go`). Its own vote does not count, so its quorums are those of the committed membership.

**Test.** `TestOnlyAWorkerHoldsTheEntryThatMakesItAVoter`, with 1 to 4 voters. Every case stalls without the fix.

**Rejected.** Leaving the worker's log out of the floor loses acknowledged entries if a lone voter had committed them. Adopting the logged membership early would need undoing if the entry were overwritten.

**Cost.** None in a cluster that has a leader. The worker stands only while every voter is up.
