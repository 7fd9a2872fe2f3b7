# A vigil waited for a trial that had ended

**Found by** `TestNoFaultReadsAsAllClear`, once other fixes had changed the probing.

**How it showed.** Loss of 3% on one branch of the way back cleared 30 s after its repair.

**Cause.** Its last trial ended 9 s after the repair. Nothing then tested the flows for 10 s, in case that trial saw the harm again.

**Fix.** After light loss, the wait is 5 s once the trial has ended. On 7 start times, the longest clearing fell from 30 to 25 s.

**Tried and failed.** The same after heavy loss. In `TestOnlyProbesEndAVerdict`, loss that eased from 50% to 5% then got no name, and was open 25 s after its repair.

**Left.** On 5 other start times the scorer ties no verdict to the fault, with or without the fix. That was not looked into.
