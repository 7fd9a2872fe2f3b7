# A command on a node that another command removed failed with a false cause

**Found by** running several `cluster replace` commands at once.

**How it showed.** One failed with "a majority of the remaining voters must be up", though all were.

**Cause.** A removed node has no leader to ask. It went on asking until its time ran out, and gave the usual cause.

**Fix.** A second after its removal, a node ends such commands as `no_quorum` and says why. The client then goes on to its next server.

**Rejected.** Letting the removed node finish. It no longer learns of revocations.

**Test.** `TestANodeThatIsRemovedSendsItsOtherCommandsElsewhere` covers the ledger. It still passed with the server's part of the fix taken out,
so `TestACommandOnANodeThatIsRemovedIsRefusedAsOneToRepeat` goes through HTTP, and fails without it.
