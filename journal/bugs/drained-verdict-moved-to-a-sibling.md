# A drained dead link's verdict moved to a sibling that died

**Found by** a test of [successors](successor-took-a-later-fault.md).

**How it showed.** A dead link was named and drained. When a sibling died 100 s later, the old id named that, and the first link had no verdict of its own.

**Cause.** A finding out of the same router, on the same witnesses, is taken for the same link under other addresses, since a flow leaves a router by one link. But these witnesses had moved to the sibling.

**Fix.** That tie holds only if the witnesses have been in sight since the place was last proved (`leftAnchor`).

**Test.** `TestADrainedDeadLinksVerdictStaysWhenASiblingDies`.

**Cost.** A link that comes back into sight under other addresses gets a second id.
