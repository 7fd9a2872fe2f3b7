# Generated days, as an outside check of the new life cycle

## Problem

The life cycle was being replaced, and its goal was 500 days with no false all-clear, stuck verdict or second id. The test that existed drew one fault and one of three upsets, and checked two things.
It had no flaps, drains, reroutes, restarts or crashes. `lab days` has them all, and was written apart from the life cycle.

## Choices

| choice | other option | why |
| --- | --- | --- |
| Six agents | 48 | A day costs 8 to 13 CPU-seconds. One shorter run with 48 agents cost about 70. Six agents also leave more faults with no name, which is where lives go wrong. |
| The solver really panics for 3 s | Swapping it for a fresh one | The hub's own way of starting afresh is then what is tested. |
| Every answer is read | The verdict history | A history has no line when a verdict just goes or changes its suspects. |

## Figures

Each row has other seeds, except that the third has the first 128 of the first's. A day can fail in several ways.

| build | days | failed | false all-clear | stuck | second id | false claims |
| --- | --- | --- | --- | --- | --- | --- |
| the old life cycle, with flows that outlive restarts | 500 | 123 (25%) | 53 | 28 | 52 | 18 |
| the new one, first draft | 75 | 14 (19%) | 6 | 3 | 7 | 2 |
| the new one, before it was merged | 128 | 16 (13%) | 4 | 6 | 9 | 2 |
| 6136f6c3, as merged | 302 | 59 (20%) | 22 | 17 | 23 | 7 |
| d3872276, after fixes from the row above | 345 | 61 (18%) | 10 | 20 | 27 | 15 |

The first row is unfair to the old life cycle. It got over a crash by way of the ledger, which virtual time lacks, so 43 of its 84 days with a crash failed.
Without those days it failed 80 of 416 (19%), with 20 false all-clears. The last row, also without them, failed 54 of 300 (18%), with 8.
So **false all-clears fell from about 5 to 3 in 100 days, and days fail about as often as before.** Clears in a flap's pause fell from 91 in 500 days to 29 in 345.
`since` was within 5 s for 81% before, and for 91% now. A few more fixes came after the last row, and were not measured. The last two runs were stopped by the clock, not by their results.

I took the 13% of the third row for the true rate, and said that it was better on nearly every count. Unseen seeds gave 20%. 128 days are too few.

## What the days found

- A hole in a fresh trace passed for the witness's old hop, so a rerouted dead link cleared with not one address of its stretch seen.
- A clock closed true delays as "no fault", 110 s after their onset. That was all 3 false all-clears left on the long outside scenario.
- A verdict on a lone uplink cleared and reopened about 30 times, a second or two apart.
- Verdicts cleared 2 to 11 s after their agents came back from a long pause.
- A verdict with no name had no check of its paths, so a drain cleared it even on a link whose routers answer.
- A drain of one of several parallel links into a silent router looks just like a repair.

The days also found two errors in the scorer. It read claims during an outage of the cluster, when nobody could, and it let a reused id inherit the faults of the verdict before.

## Plain faults

| | faults | named in 90 s | median of those | false claims |
| --- | --- | --- | --- | --- |
| 6 agents, just without the new life cycle | 341 | 159 | 17.8 s | 3 |
| the same, with it | 341 | 157 | 13.8 s | 2 |
| 48 agents, a0bae613 | 271 | 206 | 7.0 s | 1 |
| 48 agents, 6136f6c3 | 271 | 201 | 6.3 s | 2 |

In the first pair 18 names were lost and 16 won, and in the second 12 and 7. Both are within luck, though the second cannot rule out a loss of a few points. Fault for fault, the median time changed by 0 and by -0.25 s.
In the first pair, false all-clears fell from 7 to 0 and second ids from 29 to 17. The machine was too busy for the 400 faults that were planned, and what each widened claim costs was not measured.

## Twists, and faults with no verdict

Half of the days later got a twist: new targets, new agents, a `close`, a change of kind, a second fault behind the first, or a policer before it. Twists have dice of their own, so `--no-twists` replays every day in this journal whose seed is under 5000000.
A day also fails if 90 s of harm in sight of probes has no verdict. That was 32 of the first 240 days, and nearly all had never had one. The scorer at first counted the successor of a closed verdict as a second id.

| days that had, of 119 from seed 5000000 | false all-clear | hidden | stuck | second id, without a `close` | false blame |
| --- | --- | --- | --- | --- | --- |
| before [more signs of a drain](bugs/drains-that-no-witness-showed.md) | 1 | 18 | 5 | 10 | 0 |
| with them, and other changes to the agent | 1 | 19 | 8 | 10 | 2 |

**So fresh days show no gain.** Four of the 8 stuck verdicts are at a policer that probes keep full. Day 5000033 is the new rule's: flows whose baselines held the delay lose them at the repair, and pass for bystanders that left.
On day 5000041 a usual round trip held an earlier delay, and on 5000083 it was probably taken during a reroute. The false blames are days 5000035 and 5000060.

Commit b5a9e947, which the history keeps without its changes, has fixes for renamed sites, a fresh solver's witnesses and a flapping hole's first pause. It passes the linter and the solver's scripted tests, and has had no whole run of CI. It does not mend day 5000033.
Leaving out witnesses whose baseline is an estimate did not mend day 5000033.

## Replays

Day 5000033 still stays `drained`. Scatter 91129, chain 3340004 and chain 76208 with egresses, which are runs of `lab bench`, made no false blame in one replay each.
But 76208 merged v-2 into v-1, which is about another fault, at 148.5 s, while four faults went on until 182 s. [That is fixed](bugs/merged-into-a-claim-beside-it.md).

A host that loses 10% from the end of an equal fault on its way had no verdict a minute later on 20 seeds of 20. Without the earlier fault that was 0 of 3.
Bursts of 500 ms had no open verdict after a minute on seeds 2, 5 and 18 of 20, so their test needs `-seeds 2` to show it. No fix was tried for either.

## 384 more fresh days

These are from seed 6200000, on a build with [the rule for level loss](bugs/heavy-loss-never-shown.md). They were not all run on the build before, so they show what is left, and no gain.

| false all-clear | hidden | stuck | second id | false blame |
| --- | --- | --- | --- | --- |
| 9 | 42 | 24 | 25 | 2 |

Another 94, from 6100000 and without that rule, had no false all-clear and 9 hidden faults. Drains no longer lead, and no cause is common. None of these was fixed, and only the first two were traced:

| day | what was cleared |
| --- | --- |
| 6200029 | A dead link had only 4 witnesses. It went on to drop a quarter of its flows, and spared those 4. New flows are sampled only for a group that spared some from the start. |
| 6200341 | Loss on a way back changed its kind, and none of its 62 witnesses lost a probe after that. |
| 6200039 | A named delay of 150 ms, 40 s after the link before it was drained. |
| 6200028, 6200049 | A delay with no place, after several reroutes and a `close`, or after a drain and a wiped fleet. |
| 6200287 | A flap of 3%, 11 s into its second spell, just after new agents came. |
| 6200307 | 3% that outlasted an outage on the same segment. |
| 6200024, 6200371 | A lossy host's verdict, after the host's repair. The scorer had tied it to a link's fault, perhaps wrongly. |

The first two, and both false blames (6200159 and 6200218), also show without these changes. Day 6200039 does not, [by chance](bugs/two-suspected-regressions.md).
Those five days are in `TestKnownAllClear` and `TestKnownClaims`, with four runs of `lab bench --size tiny` that have not been traced. Three of the days show nothing without their twists.

Days [6200039](bugs/timely-stand-ins-cleared-a-delay.md), [6200159](bugs/trace-from-before-a-delay.md) and [6200218](bugs/dead-link-vouched-for-a-policer.md) were fixed later, and [two of those runs](bugs/merged-by-a-guess.md). The first two days stay open, and no fix was tried.
On day 6200341 the new kind takes only packets of over 1,400 bytes, and the small ones that were watched did recover. On day 6200029 four flows all miss a quarter 1 time in 3. Only new flows before each clear would show either.

Of the first 7 hidden faults that I read, 3 were bursts of 20 to 100 ms. Probes that leave together are lost together, which the tests take for separate evidence.
On day 6100020 three trials in a row ended as clean after a few calm seconds, and on day 6100048 the dose test took the clumps for a limit. Weighing a clump as one probe should mend both, and was not tried.
