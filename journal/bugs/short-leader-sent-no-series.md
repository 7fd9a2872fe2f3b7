# A leader whose disk was short sent no series

**Found by** a tester, on three voters with real agents.

**How it showed.** The leader's disk was short but not full, so it kept the lead. Remote write sent nothing, though both followers had the history.

**Cause.** Only the leader sent, and a short node adds nothing to its history.

**Fix.** While the leader is short, the first voter that is in reach and has room sends. It goes on from the furthest minute that any voter has sent, as a new leader does.

**Test.** `TestAVoterWithRoomSendsTheSeriesForAShortLeader` checks the choice. The tester's script got no minute before, and gets one on time now, as its control does.

**Cost.** Two voters that cannot reach each other may both send a minute. The samples are equal, so a receiver keeps one.
