# Alerts about blindness were ended wrongly, or never

**Found by** independent checks of the clients and of use in the field, both by models.

**How it showed.** A node back from a pause resolved `HopscopeBlind` while the cluster was blind. `HopscopeNoQuorum` outlived its node's restart, and a removed node paged it.

**Cause.** A node repeated its last end during the 10 s for which it waits to fire, and ended only what this run had fired. It did not ask whether it was a member.

**Fix.** A condition is ended whenever a read shows that it does not hold, whoever fired it, and nothing is sent while it has held for under 10 s.
A node that has just started, or saw nothing for 10 s, sends the end anew. A node that knows itself to be outside the cluster lacks no quorum.
For Alertmanager such an end is dated 15 minutes back, since one in its future would fire. These ends also have the `outcome` that the manual promises.

**Tests.** `TestAReturningNodeDoesNotEndBlindness`, `TestAConditionIsEndedByANodeThatNeverSawItFire`, `TestARemovedNodeEndsItsAlert`, and on real processes `TestNoQuorumEndsAfterARestartAndARemovedNodePagesNobody`.

**Cost.** A webhook hears `resolved` for conditions that never fired, at each start and election. Alertmanager passes none of those on under the sample route.
The alert of a node that never comes back still lapses only with its 15-minute lease.
