# A finding that gets no verdict took one away

**Found by** random days in virtual time. It was behind all four verdicts that ended early in 132 days (`-first-day 5001`).

**How it showed.** A verdict on 2 or 3% loss near the targets went while the loss lasted. Another followed some seconds later, or never.

**Cause.** A later trial put the loss down to a target or an area. Its flows' past held the fault, so it took them for always lossy, or it had yet to rule out a limit.
Such a finding is quiet, but it absorbed the worry, and took the flows of the verdict's vigils.

**Fix.** A harm remembers that its flows were seen well before it. A quiet finding then neither absorbs it nor hides its flows from the vigils, which end it on a repair.
Harm with no such past still gives way, so a target that was always lossy holds no verdict open.

**Wrong guess.** Barring the absorption alone is not enough, as an [earlier attempt](pause-taken-for-a-repair.md) found: the vigil is left with no flows, and ends the verdict one cut later.

At first a trial kept that memory wherever it moved. One that ended up at a target which was always lossy then held its verdict open (day 7056), so it is dropped at an end.

**Left.** Days 3063 and 7002 still lose a verdict on light loss, and day 7026 is cleared as 5% on an eighth of the flows remains. They were not traced to the end.

**Test.** `TestLightLossOutlastsItsTrials`.

**Cost.** A vigil may probe a target that a quiet finding probes too.

## Verdicts that stay open

Every stuck verdict of loss that was traced (days 1074, 5060 and 5107) was about a policer that Hopscope's own probes kept full, and not about the day's fault.
Trials and vigils fill it, and no test shows its loss to follow the load. This is not mended.

**Tried and failed.** Keeping a vigil behind a limit to its lowest rate mended day 5060 only, and missed bursts behind a limit that was guessed wrongly: two false all-clears.

Also in vain was ending the vigil at a limit that three tests had guessed, if its flows were never seen well. They had been, under less load, so nothing changed.
Without that condition a real heavy fault could go the same way. Day 1074 stays in `TestDaysThatEndWrongly`.

## Measured

With 6 agents, and the other fixes to the endings of loss. The runs after were made a few small changes before the last.

| days | before | after |
| --- | --- | --- |
| 132 that were used to find the causes (`-first-day 5001`) | 4 false all-clears, 1 stuck | 1 (day 5068, mended since), 2 stuck |
| 77 fresh (`-first-day 7001`) | 1 false all-clear, 2 stuck | 2, and 1 stuck (day 7056, mended since) |

The fresh days show no gain, and are too few to show a small one.
