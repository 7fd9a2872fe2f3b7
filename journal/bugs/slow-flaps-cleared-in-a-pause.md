# Flaps of 3 s in every 15 were cleared in a pause

**Found by** an independent tester, in virtual time.

**How it showed.** A link was down 3 s in every 15. Its `undetermined` verdict opened at 60 s and was `cleared` at 83 s, between two outages. It showed on 1 seed of 16.

**Cause.** A trial is dropped if other flows cross its suspect 3 s after its own fell silent. That went by what it had heard at its last look, up to 2 s before.
The counts of an outage come all at once, as it ends. So the alarm that they raised dropped the trial that had yet to look at them.
The verdict never learnt of the second outage, and its wait ran from the first.

**Fix.** A trial is dropped only in a cut in which it has looked.

**Test.** `TestFlapsOf3SecondsIn15KeepTheirVerdict`. None of 14 seeds clears now.

**Wrong guess.** That the [wait for another burst](pause-taken-for-a-repair.md) should run from the gauges' last bad probe. Another fault's echo would renew that for minutes, so it was not tried.

**Left.** On 1 of 42 fresh seeds the trial forgot the first outage as a surge, took the two for one long spell, and cleared 5 s after the second: `TestKnownFlapsWhoseFirstOutageWasForgottenAreCleared`.

**Tried and failed.** Timing a pause from when heavy loss was last seen to stop, where the counts hold no earlier burst, mended that seed. It broke day 20271 of `TestLightOrClumpedLossIsNoRepair`, and was taken out.

**Cost.** After agents restart, a new trial can open up to 2 s later.
