# A named fault's echo hid lighter loss

## Beside an earlier outage

**Found by** a tester (model-run). One of four branches was dead both ways. 45 s later another link lost 10%, and paged late or never, dated from the outage.

**Cause.** A quarter of that link's flows were dead, since their replies crossed the outage. In its first second a trial fitted those, took them for an echo, and ended. One that lasted dated the 10% by their past.

**Fix.** A trial does not end as an echo while the flows that it spares have a loss of their own. Beside a named fault, flows that lose far more than a harm neither date nor size it.

| 12 seeds | before | after |
| --- | --- | --- |
| No verdict in 30 s | 7 | 1 |
| Dated within 5 s | 1 | 11 |

**Test.** `TestLightLossBesideAnEarlierOutageHasItsOwnVerdict`: 0 of its 8 seeds before, and 8 after.

## Beside a fault that began with it

**Found by** CI: `TestHarmThatBeginsWithALargerFaultInTransitPages` had passed by its seed.

**Cause.** To tell 15% from an echo of 20% takes some 3,000 probes, but the trial ended as an echo after 10 s, and the next counted afresh. The count also left out flows that had been lucky, and so read high.

**Fix.** The trial goes on, for up to its minute, while its even loss is under nine tenths of one crossing's. A loss that spares no flow counts them all. The second fault had a verdict within 50 s on 11 seeds of 15, and now on 20 of 20.

**Cost.** Such an echo keeps its trial for longer. Single faults were not swept for second pages.

## Other misses that were looked at

| | |
| --- | --- |
| A lasting delay on a way back | Not reproduced. 30 ms on each link of `three-transits`, each way, had a verdict wherever traffic crossed: 108 runs. The network of the first report is not known. |
| 20% on an uplink of `three-transits` | Not reproduced: 20 runs, one for each direction of ten uplinks. The three with no verdict carry no traffic. |
| `analyze` on the recording that 14f837d named | It is named again, at the same second. |
| An outside storm of 57 links | 6 had no verdict in 30 s, in one run. Not worked on. |
| Senders that take no plans, at 10% loss | No verdict in 35 s in 13 runs of 24. From the code, each move of the trial starts its 15 s again. Not fixed. |
| `lab bench --loop --why --class plain --runs 14 --seed 660100` | 20 of 55 faults had no name in 90 s: 7 spread over too many routers, 4 had rivals left, 3 were misplaced, and 4 had too few probes for an alarm or a trial. Seven were in two runs with several faults on one diamond. None was mended. |
