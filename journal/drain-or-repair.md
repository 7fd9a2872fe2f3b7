# Telling a drain from a repair, and a repair from other loss

**Problem.** Of 160 generated days at b632c0dd, 6 cleared a verdict while its fault went on, and 10 left one open a minute after the repair. The aim was none of either, and it is missed.
I replayed the failing days with each witness's path and counts printed. They have many causes, and each batch of fresh days brought new ones.

## Figures

All are `lab days` on tiny networks with all quirks, in virtual time. Later rows include other changes to the solver, and any change deals the dice again.

| build | first seed | days | false all-clears | stuck |
| --- | --- | --- | --- | --- |
| b632c0dd | 910000 | 160 | 6 | 10 |
| first drain rule, hop and lossy hosts | 920000 | 160 | 6 | 9 |
| with waived groups and shelved baselines | 930000 | 200 | 9 | 18 |
| with the agent's fix, on the days that I had studied | 910000 | 160 | 3 | 8 |
| last measured, on days never seen | 940000 | 160 | 6 | 4 |

Stuck verdicts seem to have halved, but 10 against 4 on different days could be chance. False all-clears on fresh days have not fallen.
One of the 6, and one of the 3, is the scorer's error: on day 910075 a dead target's verdict clears rightly, but has by then been tied to another fault.
An outside scenario of 40 plain faults gave no wrong end, as at b632c0dd. One of 31 lasting faults went from 1 false all-clear and 2 stuck to 1 and 0. Each was run once.

No rule was measured alone on fresh days. The tests in `proof_test.go` for `drain`, `hop-repair` and `lossy-hosts` fail with those three switched off.

## Rules

| what was wrong | rule | shown by day |
| --- | --- | --- |
| A few flows always seem to stay on a drained link: their traces are stale, or a hop was a guess. | A calm that began as most sufferers left proves nothing until they are back. The hold-down then starts again. | 910044, 910118, 930047 |
| A drained way back shows in no trace. | For harm with no place, or beside silence, a steady change of round trip or of the replies' hop count is a move. | 700019 |
| A group that had lost its witnesses kept its last reading for good, since each reading renewed its own grace. | It no longer does. | 910092 |
| Loss further on held a repaired link open. | The hop past it is asked all along, 15 times a second. If it showed the harm and shows it no more, the link is repaired. | a written test |
| Hosts that always lose 2% to 7% exceeded the pooled baseline. | A few targets that lose four times as much as the rest, and under a sixth of what the fault took, are left out. | 910095 |
| Any one of four groups could block an end for want of probes. | One that proved a calm speaks for others of its size that ended with it. | 910016, 920024 |
| A reroute cost a delay's witnesses their baselines for good. | They get them back with their old ways. | 920023 |
| Balancers that spray over unequal ways kept delays of 0 to 3 ms open. | Those are no harm, and replies that alternate are not late. | 910112, 920088 |
| A timer closed any delay that began near any reroute. | It closes only one whose own flows moved, or that fits only a way back and spares some flows. Others stay `rerouted` for up to a day. | the lasting faults |
| The agent took a healthy host for a firewall, and counted its answers as lost for good. | Two weak signs no longer convict an answer that comes from further away than the target's, or a listener's from about as far. | 930065, 930098, 930011 |

The narrower timer has a cost: a harmless reroute of all of some replies can now stay listed for a day.

## Wrong guesses

| guess | what happened |
| --- | --- |
| Flows that lost 80% with no event were the agent's pinned copies. | Those networks have policers of 100 packets a second, which our probes probably kept full. Flows that lost 100% were the agent's false firewalls. |
| Retrace every witness in every calm. | A flapping link's pause was then measured at twice its length, and it cleared late. |
| Retrace all absent witnesses every 10 s. | They did it at one instant, and limited routers left holes, so returned flows still seemed away. They now take turns. |
| Any group that is well can speak for the rest. | A group of noise cleared a drained delay of 150 ms. |
| Alternating replies are timely anywhere. | A named delay of 10 ms behind such a balancer was cleared. The rule is now only for harm with no place. |
| The hop can prove any repair. | Its few probes miss short bursts and a few dead flows. It serves only for steady loss on all flows. |
| An excuse can be judged afresh at each reading. | It came and went, which passed for a flap and lengthened the hold-down. |
| The hop would clear a link beside a lossy way back. | That written day fails on 5 fresh seeds of 12, and failed on 3 before. |

## Uneven pauses

A written day has bursts whose pause grows from 9.6 s to 35.6 s, which is just about the hold-down of four pauses. It cleared early on 4 seeds of 12 at b632c0dd, and on 6 with the rules above.
A quarter is now added to the longest pause if the median is under two thirds of it. The day then fails on none of those 12, and on 1 of 8 others.
A day of even bursts cleared over 32 s late on 3 of the 12 at b632c0dd. It now does on none of them, but on 4 of the 8 others.

The script in which a name outlasted its repair holds on 24 seeds of 24. Which change mended it is not known.

## Still open

- Light loss in clumps, or on few of the witnesses, clears early. So does a fault that moves from dead flows to others.
- A drain that changes neither a trace nor a round trip is taken for a repair. Some drains of long paths with many holes still clear.
- The drain rule makes stuck verdicts of its own, where witnesses were taken on during a reroute that has since ended.
- A true delay that is seen only on replies, just after a reroute, is still closed by the timer.
- Two hosts that lose 3% to 6% can hold open the verdict of a 10% loss, as on day 1146 of `TestDaysThatEndWrongly`. Neither sharing excuses between groups nor leaving those hosts out of a waiver mended it.
- A quicker way back still hides a delay. Asking the hops at both ends of the stretch against their baselines should tell.
- The package grew from 2,200 lines to nearly 3,000, where the aim was to halve it. Each rule mended its day, and the next batch found others.
  I would next replace groups and excuses with one set of witnesses, each with its own baseline and its own measured part in the harm.
