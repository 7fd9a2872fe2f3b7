# A recording named a repaired fault again

**Found by** the project's own bench.

**How it showed.** A link was named 33 s after its repair, and the name stood for over 30 s.

**Cause.** A trial on a recording weighs its flows' past. It asked whether the panel's sum had healed, and a few flows with a trouble of their own kept that up.
The test that goes flow by flow ran only on probes from after a name.

**Fix.** On a recording that test runs before naming too, from 5 s after the harm began.

**Test.** `TestARecordingDoesNotNameARepairedFaultAgain`.

**Not reproduced.** A name once stood for 60 s while inference was stalled.
