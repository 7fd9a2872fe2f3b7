# A policer hid a real fault behind it

**Found by** a tester (model-run).

**How it showed.** 30% loss behind a policer had no verdict in 130 s, and all read `healthy`: 5 runs of 5 in virtual time, and as many at 3%.

**Cause.** Each trial filled the policer, saw loss that followed its load, and put all of it down to the limit. The limit then rested, and alarms on its flows were wiped.

**Fix** (`atrest.go`). Loss across a limit is followed on the steady probes, in the seconds when no trial loads it. If it stays level for 16 of them,
on a link that has been well at about that load, it gets a verdict, which no limit can dismiss. It is named if flows that share the limit and avoid the place are well.

**What failed.**
- Following only loss that began with no trial running: 3 runs of 8. Other trials had often begun first.
- Leaving the verdict to ordinary trials that keep under the limit. Their draws, and flows with holes, filled it anyway. So one trial shows the loss before it probes more than its panel.
- Taking the gauge's own record of a calm. That grows while alarms are wiped, and 2 of 15 runs with only a policer got a verdict.
- Following any limit. A host that is short of replies loses at rest too, and its link got a verdict in `TestLimitedTargetsAreNoFault` and `TestDays`. The loss must now be spread over hosts.
- Leaving out all hosts with a known limit: 11 runs of 20. Behind a policer, many have one.

**Test.** `atrest.txt`. On the tester's network, 30% loss then had a verdict within 90 s in 20 runs of 20, and 3% in 16 of 20. 30 runs with only a policer had none.

**Cost.** The verdict takes 20 to 60 s, and is mostly `undetermined`.
**Left.** Light loss, and a policer that trials keep full for good, can still hide a fault. So can one before four targets or fewer.
