# Restored voters waited for an election for ever

**Found by** `TestAnOperatorOverrulesAWorkerThatKnowsMore`, on a starved machine.

**How it showed.** The voters were restored to before a worker joined. They said "an election is under way" for good, and named neither the worker nor a way out.

**Cause.** They heard of the later membership between their election and its first commit, and rightly would not lead again. The election had left an entry of a high term, so the worker no longer looked ahead of them.

**Fix.** A node is also ahead if it has committed a membership that no voter has logged. `recover --accept-loss` then starts a new era, as it does if the worker is heard in time.

**Test.** `TestVotersThatHearOfALaterMembershipTooLateSaySoAndCanRecover`.

**Cost.** None.

**Considered.** An uncommitted entry of a higher term does not prove a fork: Raft can commit an older entry in its place.
