# Hosts that refuse ten probes a second show loss

**This bug is open. Found by** a tester, on Linux hosts in IPv6, in 6 runs of 6.

**How it showed.** Hosts that reject everything showed 1% to 8% loss, and 3 of the runs had a critical verdict.

**Cause, from reading.** A host that gives more than one error a second is owed every answer (`agent/pace/ration.go`). Its limit is learnt from eight misses, which count as loss, and is later dropped and learnt again.

**Tried.** Keeping a learnt limit for good. False loss after the first minute fell from up to 1.6% to 0.1%, on 20 seeds. But a host that then died got a verdict in 8 runs, where it had in 17, so it was undone.

**Test.** `TestKnownHostsThatRefuseTenProbesASecondShowLoss`, an expected failure.
