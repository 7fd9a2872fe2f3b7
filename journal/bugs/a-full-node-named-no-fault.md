# A full node named no fault

**Found by** an outside tester.

**How it showed.** Past 85% of its limit, a node left a 10% loss unnamed, and logged nothing. Workers grew to 2.5 times theirs. A node whose flows were gone still refused new ones.

**Cause.** One new flow had the whole batch refused, and only the memory of the node that was called counted.

**Fix.** See [short memory rations flows](../short-memory-rations-flows.md). The node logs it, and `HopscopeMemoryShort` fires.

**Tests.** `TestAFullNodeTakesEveryBatchAndSaysThatItIsShort`, `TestEveryCopyRationsItsFlowsWhileOneHostIsShortOfMemory`, `TestCopiesLeaveANodeThatIsShortOfMemoryOnlyForOnesWithRoom` and the four `TestShortMemory…`. They replace two tests that required the refusal.

**Cost.** Results on refused flows are unplaced.
