# Drains passed for repairs where no single witness showed them

**Found by** `lab days`, and by a tester who drained a link with a dead member and no name.

| how it showed | cause | fix | day |
| --- | --- | --- | --- |
| Flows that ended at a router were cleared 4 s after the drain. | Their stretch is that one router, which the detour crosses too. | One that gets through by another link than it had has left, if that link carried flows before the calm. A link that has only now come up is likely the repaired one. | written |
| A dead member on a way back was cleared. | The new ways back were as long. Only a quarter of the sufferers changed their ways out, and dead flows need a majority, since they show old moves late. | Flows that the harm spared show moves in time. If an eighth leave as harm with no place ends, it is a drain. | 1200179 |
| A drain onto a parallel link behind silence cleared. | Every round trip rose by 0.16 ms, and each was judged alone against 0.5 ms. | The median shift of all sufferers counts, from 0.1 ms (`incident/shift.go`). It is taken from both the usual round trip and that under the harm. | 811150 |
| 90% loss was cleared on its detour. | A witness whose trace had stopped short kept its losses from before the move, and so seemed to suffer on the new path. | Only probes since the move count. | 5000026 |
| A name that came just after the drain cleared. | Its witnesses replaced those that showed the drain. | A drained group stays. | 47044 |

**Tests.** `TestADrainIsNoRepairOfADeadMember`, `TestASlightShiftOfAllRoundTrips`, `TestDrainsOnGeneratedDaysClearNothing`.

**Wrong guesses.** The running mean of a round trip is too slow: it had gone four fifths of the way when the hold-down ended. The mean now starts again at the last harm.
Spared flows that had left were at first dropped to make room, and the verdict then cleared 40 s later.

**Cost.** A repair of harm with no name, or beside silence, stays `drained` if an unrelated reroute moves its witnesses within about 15 s, or if it leaves all round trips 0.1 ms longer. A drift of 0.3 ms a minute did that on 1 seed of 5, and one of 0.2 on none.

**Still open.** Days 47041 and 92252 change no trace, and round trips by less than their noise. No probe tells those from a repair.
