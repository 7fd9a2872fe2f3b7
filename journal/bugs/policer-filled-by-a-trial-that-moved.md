# A trial that moved onto a policer brought its dose proof along

**How it showed.** `lab sweep --family chain --seed 43020 --only link:l50:r27` breaks a link that only replies cross. A parallel link polices probes, and was named in 2 runs of 24 with other dice.
I had taken it for fixed after 8 clean runs.

**Cause.** A trial followed the echo from link to link, and its draws at last filled the policer. The loss leapt from 3% to 30%, and the panel was weighed from the leap on.
The dose test still read the half minute before, in which the echo's 3% had plainly not followed the load.

**Fix.** The test passes only if its probes lost at least a third of what the panel does now. No link was named in 48 runs. Its cost in names was not measured.

**What failed.** Remembering the loss at which the test first passed left 4 runs of 48. An open verdict had vouched for the trial, so there had been no first pass.

**Still open.** In one of those runs, the verdict on the way back was closed as `no_fault` while the fault lasted.

## Two more causes

On a later build, 2 of 24 dice named a link again.

- The verdict for the echo had passed the dose test at 3%, and vouched for 31% once its witnesses lost as much. A verdict with no place now vouches only for light or total loss.
- The 42nd trial of the echo found 4.5 nats for the way out by luck, which one trial in 90 may. Loss that is older than its trial's alarm now needs 6.5 (`old-harm`).

Both are in `TestALossyWayBackBesideAPolicerGetsNoLinkNamed`. The same 24 dice then named no link.
