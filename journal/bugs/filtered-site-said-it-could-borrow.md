# A site behind a source filter said that it could borrow

**Found by** CI, once, in `TestStrictRPFilterSwitchesBorrowingOffAndIsNoFault`.

**Cause and fix.** Its test could go to a reflector at its own site, and so meet no filter. Such a pass reads `untested`. [The first entry](../what-a-borrowing-test-proves.md) has the details; the cause is inferred, since the log did not say where the test went.

**Checked again** (model-run). By a reading of `broker/selftest.go`, only a pass at another site's reflector makes a sender `yes`, also when it was a listener's test. The Linux test passed in both IP versions on crowded cores.

**Tests.** `TestATestThatStaysInsideItsSiteProvesNothing` and `TestASiteIsTestedOnceAThirdReflects`.
