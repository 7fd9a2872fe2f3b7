# Hosts that refuse ten probes a second show loss

**This bug is open, and no fix was tried. Found by** a tester, on Linux hosts in IPv6, in 6 runs of 6.

**How it showed.** Hosts that reject everything showed 1% to 8% loss, and 3 of the runs had a critical verdict.

**Cause, from reading.** A host that gives more than one error a second is owed every answer (`agent/pace/ration.go`). Its limit is learnt from eight misses, which count as loss, and is later dropped and learnt again.

**Test.** `TestKnownHostsThatRefuseTenProbesASecondShowLoss`, an expected failure.
