# Less harm, or a pause in it, passed for a repair

**Found by** random days in virtual time, and by an independent check (model-run) of the fixes to the verdicts.

| how it showed | cause | fix |
| --- | --- | --- |
| Loss in bursts was `cleared` between two of them. | The wait was 25 s whatever the pauses, and a verdict with no place forgot that there had been bursts. | A verdict keeps the longest pause that any of its trials saw, and waits five times that, from 25 to 48 s. |
| Loss that narrowed to an eighth of a link's flows was `cleared`. | A fault that had hurt all flows was weighed only by their sum. | Flows to two targets that go on losing as much have it tried anew, unless another fault is known. |
| A named delay was `cleared` when the way back got shorter by as much. | Flows kept their usual round trips, and were timed at their last hops. | A flow whose replies travel another number of hops is timed anew, at the first hop past the link. |
| A small delay's verdict went after an outage. | Three corrections to a first map counted as a reroute, and gauges that the outage had quieted counted as consent. | Moves of the first 20 s are not counted, and gauges get 30 s to ring again. |
| A verdict stayed two minutes after the repair of a dead link that had first eased. | Its vigil still tested for the first size. | The vigil takes what is left for its harm. |
| A dead link with no name was `cleared` as it eased to 10%. | A later trial took the fault for its flows' calm past, and excused 8%. | A verdict keeps the lowest calm that it has known. |
| A dead router left a second verdict open after its repair. | Traffic had moved onto a policer, and the vigil's own probes kept that full. | A vigil ends at a limit that has been shown since its harm began, as a worry does. |

**Tests.** `TestNoVerdictEndsBeforeItsFault`, `TestAFirstMapsCorrectionsAreNoReroute`, `TestDaysThatEndedWrongly`. The fixes were checked in virtual time only.

**The scorer erred both ways.** A history has no line for a verdict that just goes. The scorer took such a verdict for open until the next line,
and so counted it as stuck, or missed that it had gone too soon. `TestDays` adds the missing lines.
For a while the scorer called a verdict stuck only if the next line listed it. That let off one that went late, so it was undone: on a plain history, `stuck` can be too high.

**Measured** on 150 days with 6 agents that played no part in finding these causes (`-first-day 3001`), with the mended scorer on both sides.
False all-clears fell from 11 to 5, and among the days of bursts from 5 to none. Stuck verdicts were 4 before and 4 after, one of them now a day of bursts.
The five are days 3016, 3043, 3055, 3063 and 3075, and the four are 3004, 3040, 3078 and 3106. Day 3016 was the dead link that eased, and was mended after this count. The others were not traced.
Of 11 days with 48 agents, none had a false all-clear and one a stuck verdict.

**Tried and failed.** Light loss on few flows can be put down to a target that was always lossy, once the fault is older than the 100 s of past that shards hold.
Barring such findings from ending an older verdict did not mend the day that showed it, and was taken out.

**Left.** Loss in bursts is still `cleared` while it lasts on day 20 (`TestDaysThatEndWrongly`). A way back that gets shorter with as many hops still hides a delay. A rehash onto a slower way back shows no sign of a reroute, and stays named.

**Cost.** Loss that has come back after a calm clears up to 48 s after its last burst, not 25.
