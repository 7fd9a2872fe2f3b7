# Light loss that passed to other flows was cleared on even odds

**Found by** a written case: 5% loss leaves some witnesses of a place, and starts on six others.

**Cause.** The verdict was held only while it was likelier than not that other flows suffered. That is asked twice a second, and one lucky moment cleared it.

**Fix** (`passedOn` in `incident/read.go`). For the first 48 s of a calm the odds against must be 5 nats, or half of what the same probes would give with no loss at all. So scarce probes and small groups can still clear.

| of 150 seeds | before | for 25 s | for 48 s |
| --- | --- | --- | --- |
| cleared while the loss went on | 10 | 6 | 4 |
| a true repair clears after, on average | 17.4 s | 17.5 s | 17.5 s |
| and at most | 26 s | 26 s | 29 s |

**Test.** `TestLossThatMayHavePassedToOtherFlowsIsNoRepair`.

**Cost.** A lossy host among the witnesses can put off the all-clear of a fault on some flows, to 48 s at most.

**Left.** On the other 4 seeds the six flows lost too little for long enough.
