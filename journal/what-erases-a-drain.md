# What erases the signs of a drain

**Problem.** Generated days still cleared verdicts whose faults went on, and left others open after a repair. The aim was none of either, and it is missed.
Many causes are fixed, but **false all-clears on fresh days did not fall.**
I replayed each failing day with every witness printed beside the emulator's truth about whether it crossed the fault.

## Figures

All are `lab days` on tiny networks with all quirks. The clock stopped each run. Later builds also hold other work on the solver, and no rule was measured alone on fresh days.

| build | first seed | days | false all-clears | stuck |
| --- | --- | --- | --- | --- |
| e407942f | 810000 | 345 | 5 | 10 |
| with a8be4226 | 811000 | 185 | 1 | 6 |
| e407942f | 92000 | 296 | 11 | 5 |
| baaf3120 | 92000 | 331 | 13 | 3 |

All 13 lie among the first 296 days, and 7 of them fail in both builds. Ten are drains. 18343cfa then mended 3 of the 13, and has had no fresh days.

## Fixed

The tests are in `internal/solve/incident/moves_test.go`. The first three rows share a root: the record lacked what tells a drain from a repair.

| what was wrong | change | day |
| --- | --- | --- |
| A crash cleared loss whose drain only round trips showed. | The record keeps each witness's usual round trip, and when it left. | a unit test |
| A crash cleared a drained delay. | It keeps the witness's earlier ways. | 810172 |
| A crash closed a true delay as `no_fault`. | It keeps that the delay was seen on flows that had not moved. | 810249 |
| A move swelled the jitter that it was judged by. | The first jitter is kept. | 810126 |
| A host that fell sick made moved witnesses take their new paths for the fault's. | The harm must remain with any one host left out. | 970091 |
| Two witnesses fell to an estimate, and cleared a delay that eleven still had. | Most must fall. | 810117 |
| A drained delay ended at another round trip, and cleared. | That is a move, as it is for loss. | 92002, 92043, 92209 |
| Only the first eight witnesses were traced, though the calm rested on others. | The rest follow after 5 s. | 810057 |
| Flows that had left a link early held its repair open. | Others that suffered on it for longer speak for them. | 810062 |
| A host that lost more than the fault had held it open. | It is excused. | 810012 |
| Holes outside the stretch, or at its first router, passed for a drain. | They do not, at the same round trip. | 810310, 811040 |
| A repaired loop's witnesses never came back to their path. | The stretch ends where the loop begins. Only a unit test shows this, since the emulator has no loops. | |
| Crashes kept a name past its repair. | It goes after 52 s of calm. | 810018 |

Two more changes have no test of their own. A faint fault's baseline was taken too low (day 810149). Stray losses on a second group delayed a clear, which failed `TestKnownOneBranchOfAWayBackStaysUndetermined`.

## Widened, or a limit

- A delay on flows that all moved as it began is closed as `longer_route`, and no longer as `no_fault`. No probe tells the two apart. The scorer still counts it as a false all-clear.
- After a lone outage of 2 s, `cleared` is true at its watermark. A new test asks that the id reopens if the outages go on.
- No verdict can clear exactly 25 s after a burst, since the last probes of that calm are not yet reported. The test at 32 s stays, and longer pauses still wait up to 48 s.

The last two were checked independently. That check refused a third: loss of 0.5% of a place's probes is a limit only if it is even.
Flaps had a verdict after 40 s in all of 45 runs, so that is now a plain test. What mended it is not known.

## Rarer, and still open

- Light loss that passes to other flows of a bundle cleared on 17 of 30 seeds in a unit test, and now on 2.
- A link that is repaired beside a lossy way back was open after 40 s on 3 of 24 seeds, and on 1 with its hop asked sooner. That could be luck.

**Costs.** Light loss on some flows of a named place waits about 17 s to clear. A delay with no place, or beside silence, whose repair leaves over 0.5 ms behind reads as `drained`. Records are larger and logged more often, which was not measured. The package grew.

## Wrong guesses

| guess | what happened |
| --- | --- |
| About 1 day in 80 has a false all-clear. | The same build had 5 in 345 on some seeds, and 11 in 296 on others. I took 1 in 185 for a gain, and then 13 in 282 for a regression. Only the same seeds compare. |
| A longer hold-down lets a trial find loss that has passed to other flows. | Trials rest in a hold-down. The new sufferers were then excused, first as an echo and then by 25 of their hop's probes. |
| Late witnesses that may not cross the place should not count. | Day 810117 cleared as before. |

## Still open

- A drain onto an equal link behind silence, which changed round trips by 0.2 ms (811150) or less (92252).
- Bursts on few probes clear (810081). A delay whose witnesses have all lost their baselines stays open (811140), and so does a repair just before a reroute (810009).
- Days 92060, 92063, 92125, 92134, 92144, 92234, 92243, 92257 and 92265 end falsely, and their causes were not found. The last is a true delay closed as `no_fault`.
- A name can outlast its repair while a trial takes a later fault's loss for it.

## The days whose causes had not been found

I replayed them at 240534c6, with every witness printed as its verdict cleared. Of 300 fresh days from seed 1090000, 4 had a false all-clear and 16 a stuck verdict. No cause is most of them, and five are fixed.

| what was wrong | change | day |
| --- | --- | --- |
| A trial that only suspected an agent closed a verdict as `no_fault`, though a link fitted as well. | The finding must be final. | 92265, 1090033 |
| A fifth of the witnesses show a drain, unless they were dead. A steady delay has the same rate, so it lacked the rule. | It has it, for moves that traces show. | 92243 |
| Far quicker detours give no counts, so a few longer ones passed for the delay on the new paths. | With no place, witnesses keep their old paths if most are far too early. | 92125 |
| A change in the map put witnesses back on their stretch with no new path, and with 50 s of their detour's calm. | Those counts are dropped. | 92257 |
| A dead flow's first replies came by the new way, and swelled the jitter that its move was judged by. | The jitter from before is kept. | 1090011 |

All six days now have no false all-clear. Day 1090011 still ends with a stuck verdict, and three of the changes act on day 92125. Each has a unit test.

**Fresh days show no gain, and no cost.** I ran 89 from seed 1200000: all with a drain or a delay, and every eighth of the rest. The old build was run on those where a change acted.
Both had 2 false all-clears. The old had 2 stuck verdicts, and the new 1.

The 3 false all-clears in 36 plain runs from seed 91100 are one verdict, on scatter 91129, and no fault of the life cycle. A healthy target that gives 50 replies a second was named for 34% loss, and cleared when that loss stopped.
The scorer calls the name vague, ties it to three faults on the way, and counts its end against each. The wrong name is still open.

| guess | what happened |
| --- | --- |
| Shifted round trips can make up a delay's fifth, as they do for loss. | A repair on day 1200180 stayed `drained`. |
| Take every witness's jitter at its first count. | A jitter of 0 reads as unset, so day 1090011 cleared as before. It also changed a day of bursts. |

| still open | day |
| --- | --- |
| All round trips shift together, each by less than its own threshold. A test over the whole group should tell, if it also compares with the time just before the calm. Otherwise slow drift would hold repairs open. | 92060, 811150, and partly 92144 |
| A target behind silence is suspected, so its witnesses have no stretch, and their traced moves count for nothing. | 92134 |
| Witnesses that left through a silent router seem to come back as a hole is filled, and keep their detour's calm. | 1200115 |
| A drain onto an equal link changes no round trip, and traces only past the stretch. | 92252 |
| A reroute put replies on the fault, and its end took them off. | 1090133 |
| Not traced to the end. | 92234, 1090248, 1200179 |

I took the 16 stuck verdicts in 300 days for a regression from 3 in 331. On the same 300 days, baaf3120 has 12, with 4 false all-clears too, and fails 32 days against 33. So it was mostly the seeds.
