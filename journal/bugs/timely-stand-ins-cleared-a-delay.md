# A few timely stand-ins cleared a delay

**Found by** generated day 6200039, and [first traced there](two-suspected-regressions.md).

**How it showed.** A named delay of 150 ms was `cleared` 40 s after the link before it was drained, and 58 s before its repair.

**Cause.** After the drain, all witnesses had estimated baselines. Those that are timely speak for the group if they outnumber the late ones, but only late ones that had been seen to suffer were counted.
So about 5 outvoted 22.

**Fix** (`group.timed` in `incident/delay.go`). A stand-in that is late by over half of the delay counts too, if it was there when the timely ones became so. A repair would have made it fall with them.

**Rejected.** Counting every late stand-in. One that is first timed after the repair may be late against its estimate for good, and those kept a repaired delay `unproven`.

**Tests.** `TestAFewTimelyStandInsDoNotOutvoteTheLateOnes` cleared falsely on 20 seeds of 20, and now on none. `TestStandInsThatCameAfterARepairDoNotHoldItOpen` fails with the rejected rule. `TestMendedAllClear` replays the day.

**Cost.** That day's verdict clears 45 s after the repair. A delay that is repaired during a drain can stay `unproven`, if most stand-ins came after the repair but before the timely ones.
