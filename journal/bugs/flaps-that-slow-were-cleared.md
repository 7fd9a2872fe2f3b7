# Flaps that slowed down were cleared while they lasted

**Found by** a review of the shorter wait after even pauses, and by day 31 after a merge.

| how it showed | cause | fix |
| --- | --- | --- |
| A link that was down 2 s in every 10, and then in every 30, was cleared in its first long pause. | The wait was twice the even pause, or 25 s. | It is four times the pause. |
| If it outlasted that pause, it was cleared in the next. | A trial's counts did not reach back to the burst before, so the long pause was never learnt. | The pause is timed from the last burst that the rhythm knows. |
| Light bursts were cleared after 4 s of calm (day 31). | The trial forgot its one large burst as a surge, so its vigil took the loss for steady. | A harm whose surge was forgotten counts as bursts. |

**Tests.** `TestFlapsThatSlowDownKeepTheirVerdict`, and day 31 in `TestDaysThatEndedWrongly`.

**Left.** Any wait has a pause that outlasts it. Flaps that slowed from 10 s to 40 s were cleared on 1 seed of 3, and shown again two flaps later.
Such flaps get their first verdict late, and on 2 of 8 start times had none after a minute. That was [mended later](flaps-with-no-verdict.md).
Even bursts clear about 31 s after the last, where 25 s is promised: `TestKnownRegularBurstsClearLaterThanThePromised25Seconds`.

**Cost.** Even pauses of 7 to 24 s wait up to 24 s longer. Harm with no place whose surge was forgotten clears after 25 s and not 4.
