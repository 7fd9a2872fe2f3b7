# A question that was given up raced with a test

**Found by** CI's race detector, in `TestTheOnlyNodeThatHasALostHistoryIsNotLetGo`.

**Cause.** `AwaitSpare` leaves a question running when its deadline passes, since a disk may hang. In the test's fake time a poll falls on the very deadline. The test then changed its mock nodes while that question read them. The product's own state is not involved.

**Fix.** The test waits for such questions before it changes a node. No assertion changed.
