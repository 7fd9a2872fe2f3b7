# An audit was refused for one that was called off

**Found by** CI's race stage, on a crowded machine.

**How it showed.** A test's client repeated an audit that had timed out, and got `conflict`: "this node is already being audited". An operator who stops `audit` and starts it again could get the same.

**Cause.** An audit holds its turn until its replay has seen that the caller is gone. A client hangs up at its time-out, as it always has.

**Fix.** The next audit waits for one whose caller has hung up, and gives the node 2 s to see that.

**Test.** `TestAnAuditWaitsForOneThatWasCalledOffAndForNoOther`.

**Cost.** A true conflict is reported 2 s later.
