# An accepted loss took one survivor's fast clock for good

**Found by** an independent check (model-run) of the clients' record, on real processes. It is only partly fixed.

**How it showed.** After a power loss one voter of three stayed away, and one started a year fast. Cluster time stayed a year ahead once all clocks were right.

**Cause.** Two clocks have no majority, and the later won, since it hides no outage.

**Fix.** If they are over 2 hours apart, and the earlier is not before the last cut, the earlier wins. Time still moves 61 s past that cut, so all that came before is stale.

**Test.** `TestAWildClockInATieMovesClusterTimeLittleAndHidesNoOutage`.

**Cost.** After an outage under a minute, cluster time is up to 61 s ahead, and loses that at 1%. After one of over 2 hours in which a clock stood still, it is behind until that clock is set or a third voter returns.

**Left.** Within 2 hours the later still wins. [No rule is right for both causes of a tie](../leads-in-the-ledger.md#three-expected-failures-that-stay), so 2 hours is a judgement.
