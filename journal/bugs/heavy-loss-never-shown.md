# Heavy loss was tested again and again, and never shown

**Found by** `lab bench --loop --size tiny --class heavy-loss --runs 40 --seed 700`. In 9 runs a link lost 30 to 90% for 90 s, and no verdict appeared.

**Causes.** Each trial capped the place as a guess. [The test at rest](policer-hid-a-fault.md) should then have shown the loss, and I printed its counts by the second to see why it did not.

| what was wrong | fix |
| --- | --- |
| A limit rests for 15 s, and the test needs 19 or more. So the next trial, or the next raise of the guess, always started it again. | While the loss at rest is heavy and not yet judged, the limit rests on, for up to a minute (`prolongRest`). |
| With four targets behind a link, two always have half of its loss, so it was put down to hosts. | For heavy loss it is enough that the others have a sixth. |
| On busy places there is no rest at all. Trials open on other alarms, move to the limit, and end within a second, one after another. | A trial that is about to guess a limit shows its loss first, if that began in one step after a long calm and has been level for 25 s, or for 15 s if no trial loaded it as it began (`plateau.go`). |

The last is the test of [an earlier attempt](level-loss-capped-as-a-limit.md), which was taken back. That one also hushed trials, and so changed the probes of many runs.
This one acts only at the moment of the guess, and puts that off by 10 s at most.

| 6 agents, all quirks | before | first two fixes | all three |
| --- | --- | --- | --- |
| 40 runs of `heavy-loss`: no verdict in 90 s | 9 | 4 | 3 |
| The same: no verdict in 30 s | 14 | 14 | 9 |
| The same: named in 90 s | 19 | 19 | 20 |
| 50 runs of `calm-icmp` from seed 800, a quarter of the links policed: verdicts | 4 | 4 | 4 |

**Test.** `TestHeavyLossThatNoSwingTellsFromALimitGetsAVerdict`.

**Cost.** A hidden policer that is tipped over in one step, and stays full for 25 s, looks the same and gets an `undetermined` verdict. A new fault across a limit that is being judged waits for that. No fleet over 6 agents was measured.
Day 20325 of `TestLightOrClumpedLossIsNoRepair` now gets a verdict, on few flows, and that was cleared as its loss eased onto others. Such a verdict has a longer hold-down since (`slowToShow`).

**Left.** Seed 729 has only two targets behind its link, which may both limit their replies. Seed 708 has a full policer on the same flows, and no calm. On seed 706 the flows passed for a sick agent's for a minute.

**Also seen.** For about 7 s after a trial, a gauge counts a quarter of its flows' true loss, since their probes are still weighed as the trial's. The test at rest takes that for an uneven loss, and waits 8 s longer.

## The second fix was taken back

With it and the first together, `TestAReleaseThatComputesOtherwiseGoesOnFromTheLast` lost a name after its handover. Without either one it passes. How they do that was not traced.
So two targets that have half of a heavy loss are again taken for its cause. The table's figures were measured with that fix, and not again. The test above still passes.
