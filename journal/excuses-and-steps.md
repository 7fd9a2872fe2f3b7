# What may end a verdict: excuses, drains and the step of a delay

**Problem.** Of 160 generated days at 47072852 (seed 940000), 7 cleared a verdict while its fault went on, and 4 left one open. Written days showed six more wrong endings.
The aims were none of either, and a package of 1,200 lines. Both are missed. False all-clears fell to about a third, stuck verdicts did not fall, and the package still has 3,000 lines.

## Figures

All are `lab days` on tiny networks with all quirks. Each pair ran the same days. The second pair also differs by other work on the solver.

| build | first seed | days | false all-clears | stuck | second ids |
| --- | --- | --- | --- | --- | --- |
| with the changes for delay | 960000 | 510 | 12 | 17 | 39 |
| and the first draft of the new excuses | 960000 | 510 | 7 | 16 | 40 |
| 47072852 | 970000 | 330 | 12 | 14 | 25 |
| with all but the last small fix, on days never seen | 970000 | 330 | 4 | 16 | 18 |

The draft took 12% more CPU. The last build took 4% less than 47072852, which is within the noise. In it 198 of 624 faults had no verdict in 30 s, against 152 before; the cause was not found.
No rule was switched off alone on fresh days. What each gains is known only from the cases below.

Of the two outside workloads, the lasting faults had no wrong end, where they had one. The plain faults had one false all-clear in a whole run: a neighbour's wide claim reopened a cleared id, which was then taken back.
A later build had none in the first 410 s, which hold that moment. Each was run once.

## What was wrong, and what mends it

| what was wrong | change | shown by |
| --- | --- | --- |
| A quicker way back made up for a delay. | The routers about the place are timed on four witnesses. A step of the delay's size at two in a row keeps the verdict and its name. This replaces the trials' own 89 lines for the same purpose. Fixed. | 3 of 3 written days failed; now 0 of 24 runs |
| A timer closed delays that began near a reroute. | It closes only those that are not seen on flows that kept their ways. | days 500059 and 940132 |
| A dead link that was put back had no name. | It is named again if its witnesses stop at its near router, and that has no other branch. Fixed. | 6 of 6 failed; now 0 of 8 |
| Witnesses that were pinned in a pause did not learn it. | A calm before their first spell is a pause. Fixed. | 1 of 24; now 0 of 120 |
| Five rules excused witnesses, and got in each other's way. | One function does, and the hop's probes go to the flows that still lose. | beside a lossy way back, 3 of 6 were open after 40 s; then 0 of 24, and 3 of 24 on a later build |
| Other loss just after a repair refuted the name, which then cleared with no place. | A name that stood until the harm ended keeps its place. | 5 of 24; now 0 of 24 |
| Steady probes from before the pins proved a calm, 1 s after a verdict opened. | Only later probes count. | day 940054 |
| A drain needed most witnesses to be seen moving. | A fifth is enough, if more than a hole shows it. | days 960004 and 960434 showed the need |
| A few stray losses started a hold-down of 48 s again. | A finished run of under 21 nats, at under half the fault's rate, is no spell. | day 940034 showed the need |
| A name stood for as long as hold-downs followed each other. | It goes 52 s after a trial last saw the harm. | a unit test |

Two rows needed no change. A rehash onto a slower way back gives the same probes as a delay there, so `undetermined` is the true answer.
A clear in a long pause is true at its watermark, since every probe until the return is that of a repaired link. Both arguments were checked independently.
The dead branch that is put back did not show on 24 seeds before this work, so something earlier had mended it.

**Costs.** A harmless reroute of replies, with as many hops, stays listed for up to a day. A lone clump waits 48 s. After an outage, loss under 2% passes for a repair.

## Wrong guesses

| guess | what happened |
| --- | --- |
| A late flow whose trace shows no move has not moved. | A filled hole hides the move. A harmless longer way stayed open for good. |
| Then it moved if nearly all others did, or if it has a hop that none had timed. | Later trials no longer see the moves, and early hops are seldom timed at all. The shard already knew which flows may have moved, and now says so. |
| Witnesses that the hop has excused need no fresh proof. | They were picked for their losses, so the rest looked perfect. A steady 3% cleared. |
| A host is sick unless some of its flows are proved well. | Loss that narrowed to a tenth of the flows cleared in 6 s. Most of a host's flows must now have lost probes. |
| Any calm at the start of the counts is a pause. | A sliding window passed for one, and so did the calm past of flows that moved onto a dead branch. The second kept a repaired branch open on 6 seeds of 30. |
| One witness whose hop is late too shows that a delay remains. | One wrong baseline held a verdict open. |
| A trial takes its loss to have fallen too readily, which costs a name in 1 run of 80. | With twice the evidence, a name outlasted its repair by 76 s beside a later fault. The change was taken back. |

## Still open

- Most false all-clears are drains that move flows among links behind one address or a silent router.
- Stuck verdicts have three roots. Witnesses that were taken on during a reroute are called drained once it ends. A later group about a lossy host or a policer holds an unnamed verdict. Long paths lose more than their short past showed.
  Some that the scorer counts are true verdicts about such a host. I would next give each later group an incident of its own, and keep one set of witnesses in each.
- A name can still outlast its repair while a trial takes a later fault's loss for it.
- Flaps cannot clear in the promised 25 s and also outlast the pauses of 30 s that other tests require.
- A repaired routing loop was not tried, since the emulator has no loops.
