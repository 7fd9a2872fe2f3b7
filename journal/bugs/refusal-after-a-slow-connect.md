# `no_quorum` came over 2 s after a call that was slow to connect

**Found by** a fault run's check of deadlines.

**How it showed.** A call that is made while a node's host is down loses its first SYN, which TCP repeats after a second. The refusal came 2.25 s after the call.

**Cause.** Every read waited 1.25 s for a quorum, to outlast an election. A node that hears no majority has none to outlast.

**Fix.** After 0.75 s such a node refuses. One that hears a majority waits as before.

**Rejected.** Counting the wait from the loss of the leader would refuse more reads in a slow election.

**Test.** `TestNoQuorumComesWithinTwoSecondsOfTheCall`, which takes 2.25 s without it.

**Cost.** A read is refused if the majority returns 0.75 to 1.25 s after it came. It was served before.

**Left.** A call that loses two SYNs takes 3 s to connect. One that loses one, and then meets an election or a node that is still opening its data, can take 2.25 s. The promise runs from when the call arrives.
