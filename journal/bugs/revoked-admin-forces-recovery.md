# A revoked admin forced a recovery

Found by a model's independent check of the operator's tools.

**How it showed.** The command went to a wiped node, which knew of no revocation, and spread to the voter that did. Acknowledged writes were lost.

**Cause.** Only the node that took the request checked it.

**Fix.** An order carries its author. Every voter that answers must agree, each after checking its own state and the entries that it has yet to apply: a node that stops
just after a revocation does not know that entry to be committed.

**Test.** `TestAVoterWithADiskRefusesARevokedOrderToRecover`.

**Cost.** A voter agrees only once it has restored its checkpoint.

**Wrong turns and limits.** If no disk that is up holds the revocation, nothing can refuse.
