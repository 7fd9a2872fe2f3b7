# Heavy loss was capped as a limit, and had no verdict

**Both bugs here are open: their fixes, in 81345471, were taken back.** With them, `TestAReleaseThatComputesOtherwiseGoesOnFromTheLast` got no verdict for its second fault, and other tests had two false all-clears and a false name.
Which of the two fixes did that, and whether only by moving the dice, was not traced. `TestKnownHeavyLossThatIsCappedAsALimitHasNoVerdict` is expected to fail. The rest tells the attempt.
The rule for level loss later came back [in a smaller form](heavy-loss-never-shown.md).

**Found by** `lab days`: on seed 5000054, a link that carried 12% of the probes lost 60% for minutes, and all read `healthy`.

**Cause.** Beside silent routers, or on some flows only, a swing moves too little of the load to prove a fault. The trial then capped the place as a guess, and a guess showed nothing.
[The test at rest](policer-hid-a-fault.md) should have caught it, but other trials seldom left it 16 quiet seconds.

**Fix** (`level.go`). If the flows had a long calm, and their loss began in one step and has kept that level, the trial does not end at a guess. It goes nearly silent, and the loss is `undetermined` once it has lasted 25 s, or 15 s if no trial loaded it as it began. The switch is `one-level`.

| 6 agents, all quirks | before | after |
| --- | --- | --- |
| `heavy-loss`, seeds 700 to 739: no verdict in 30 s | 16 | 3 |
| The same: no name | 21 | 21 |
| No fault, a quarter of the links policed, seeds 800 to 869: verdicts that this rule opens | | 0 |

These were measured before the last of the guards below, and the names before the last two.

**What failed.**
- Leaving it to a later trial. By then the calm has often aged out of the flows' past, or their paths have changed.
- Taking 30 probes for a calm: 2 of 30 policed runs got a verdict. It takes 300.
- The echo of a named outage is level too, and got a verdict. Loss that began with a named fault is left to the rules for echoes.

**Cost.** A hidden policer that is tipped over in one step and stays full for 25 s looks the same. How much more often that now gets a verdict was not measured, nor was any fleet over 48 agents.

**Left.** Loss with no calm before it, and a fault that only one to three flows cross: they cannot give the 14 nats (`lab days` seeds 5000233, 5000091 and 5000101).

## The test at rest opened verdicts in calm

Those 70 policed runs showed another bug: six had a verdict from the test at rest. A busy place lost 1 to 2% in the runs that I read, most likely because a few of its flows met a full policer elsewhere.
Light loss at rest now needs 2%, and a trial that shows it on all flows of the place. The six have none now. 3% behind a policer has a verdict in 9 runs of 10, before and after, and under 2% gets none.
Without this, `TestLossThatOurOwnProbesCauseOpensNoVerdict` and the script "a policer on one member of a bundle" failed once `one-level` was in.

A seventh, `scatter` 859, names a healthy segment with `one-level` on or off. That was not traced.
