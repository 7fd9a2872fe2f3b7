# A new cluster answered a read while it still needed every voter

**Found by** CI, where `TestRollingRestartsLeaveEveryEntryOnEveryNode` failed once under the race detector.

**How it showed.** A node of a new cluster answered a read and was stopped, 90 ms after the first election. The other two then committed nothing.

**Cause.** The first leader logs the members only once every voter's disk has a trace of the cluster. Reads did not wait for that.

**Fix.** No read starts until the node knows of a logged membership.

**Test.** `TestANewClusterAnswersNoReadUntilItIsFounded`, which failed on 20 seeds of 20.

**Cost.** A new cluster's first read waits for one more commit.

**A first test showed nothing.** It repeated the steps on real nodes, and passed 160 times without the fix. The simulator can look at the very moment.
