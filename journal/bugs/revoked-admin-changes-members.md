# A revoked admin's waiting `cluster replace` went through

Found by a model's independent check of the operator's tools.

**How it showed.** It took effect 31 s after the revocation, when the new node started.

**Cause.** The credential was checked once, at the start.

**Fix.** Each step carries its author. The node that asks checks it, and so does the leader, since the first may have been paused. A node that has just been paused
refuses these commands, and a waiting `add` ends if a later command removes its node.

**Test.** `TestAWaitingChangeEndsWhenItsAuthorIsRevoked`.

**Cost.** A step that was taken before the revocation stays, so the new node may be left as a worker.
