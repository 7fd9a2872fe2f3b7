# A backup of a voter with a short disk lacked history

**Found by** an outside tester, at 7273763c.

**How it showed.** Every step of the manual succeeded, and the restored cluster had no series for as long as that disk had been short.

**Cause.** Such a node stops adding to its history. `drain` asks only whether the others have it.

**Fix.** The manual's first step asks the node for a report, which only one with the whole history gives, and drains it only then.
`drain` itself must not refuse, or fill the disk by catching up: it is how a short node is given room. So a backup that skips the check still has the hole.

**Test.** `TestTheManualBacksUpNoVoterThatLacksHistory`.

**Cost.** While every voter is short, the manual makes no backup.
