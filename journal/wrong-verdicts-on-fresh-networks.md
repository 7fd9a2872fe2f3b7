# Wrong verdicts on the fault tests' networks

**Problem.** `test/faults` plays six fresh networks, and allows no false blame and no false all-clear. It failed CI on seed 712530135.
[An earlier sweep](how-often-fresh-seeds-fail.md) had found false blame on 1 network in 150, and was not kept.

**Result.** Four causes are mended, CI's among them. **The rate is not shown to have fallen, and the aim of 1 network in 1,000 is missed.** The causes are many and each is rare, so other seeds show others. Most are false all-clears where two faults meet.

## The sweep

`TestFreshNetworks` in `internal/lab/chaos` stages a run's network and drones against one engine, and judges by the run's own checker.
Drones step twice a second, each at its own moment. The cluster stalls for up to 6 s about every 12 s, and now and then an agent restarts. Clones, wrong clocks, lost disks and floods are not played.

| networks | build | played | with false blame | with a false all-clear |
| --- | --- | --- | --- | --- |
| `small`, 185 s | Before | 304 | 1 | 2 |
| | After | 306 | 1 | 2 |
| `tiny`, 110 s | Before | 713 | 0 | 3 |
| | After | 596 | 0 | 3 |

The two builds share 188 and 469 of those seeds. CI plays four `small` networks and two `tiny` ones, some for less long, so **a wrong verdict can still fail up to about 1 run in 20.**

| on the shared seeds | faults named, before and after | within 15 s | median |
| --- | --- | --- | --- |
| `small` | 1,329 and 1,311 | 941 and 936 | 9.6 and 9.8 s |
| `tiny` | 1,000 and 993 | 504 and 509 | 14.9 and 14.7 s |

So the changes may cost 1 name in 100. Chance alone gives differences of about 8 and 5. Each of those `small` networks had some fault named, which `TestEveryQuickFault` needs.

## What was mended

| seed | what went wrong | change |
| --- | --- | --- |
| `small` 712530135 | The three links before the fault were named. | Lost replies of routers in a row count once. |
| `small` 1180, 1247 | A segment held a link that had just been repaired, and reopened its verdict. When it narrowed to the neighbour, that verdict cleared while the fault went on. | A segment gets a new id if 3.5 nats speak against the repaired link. |
| `small` 1281 | Harm with no place reopened a cleared name as `retesting`, which pages the old provider. The old link was a candidate, but not the likeliest. | A relapse keeps its provider only if its place is the likeliest suspect. |
| `tiny` 1663 | Harm passed for the echo of a fault that had ended 10 s before, and was merged into its cleared verdict. | Witnesses that suffer are not given up to a verdict that is over. |

Each of the last three was played on its seed without the first, so that the dice were the same up to the wrong verdict. It was gone in all four runs.

### Lost replies of routers in a row

The routers before the faulty link reach most sites by way of it, so their replies suffer as if the fault lay before them. The solver knows of that, and tells it by hop counts: a reply that goes on travels further than the next router's.
Here the ways back differ in length, by a hash. So hop counts showed it on only a third to two thirds of the flows, and some sites' replies even seemed to retrace their way.
Each router then gave the earlier link 2 to 5 nats, and four routers removed the true one. But routes go by destination: if the first router's replies go on through the fault, so do the others'.

| option | throws of 712530135 with false blame | cost |
| --- | --- | --- |
| None | 6 of 7 | |
| A site's replies go on as often as its router's others do | 5 of 8 | |
| All of a router's replies may go on, by the square of the share that seem to | 1 of 8 | Not measured. The routers still added up. |
| Bound the sum over all routers between two places, by the square of the least share | 0 of 12 | It held back 9 of 175 first names and 20 of 120 narrowings. |
| **The same, only where two routers or more have lost replies** | 0 of 18 | It held back none of 29 and 17. |

The costs come from a build that logged the bound and did not apply it. That counts the names it would have stopped at that look, without dealing the dice again.
In closed loop the fourth row named 141 faults against 153 on 20 `small` networks, and 462 against 472 on 226 `tiny` ones. That is how its cost was noticed.
With 3,000 agents on the wall clock it named 261 of 300 faults, 181 of them as one link. Two runs without it named 270 and 271, and 211 and 209.

Real agents show the same on ten routers, in `internal/solve/testdata/onward.txt`: a wrong name on 5 seeds of 8 before, and on none of 12 after. The fault is then `undetermined`.

### A neighbour of a repaired link

[Earlier work](an-id-stays-with-its-harm.md) made a wide claim wait 5 s before it reopens a name. A longer wait would show a true relapse as cleared for as long, and a new id for every wide claim would break the promise that a fault which returns keeps its id.
But in both logs the repaired link was already 3 to 6 nats behind, and a segment drops a link only at 6 or more. A true relapse is seldom that far behind. The two neighbours were also named 4 and 7 s sooner.

**What the sweep missed.** The first form of this change read a cache that a restored solver has yet to fill, and crashed on real nodes. The sweep never restores its solver, so it cannot show that.

## What is left

Seeds 1312 and 1362 failed with the first form of the bound on replies.

| seeds | what happens |
| --- | --- |
| `tiny` 1071, `small` 1312 | A segment through a silent router is rightly named. As its fault ends, another begins on a link that the segment also lists. The witnesses avoid that link, and clear the verdict before the new fault is found. |
| `small` 1362 | The same with two of four parallel links, whose faults overlap. |
| `tiny` 1202 | The same with a `return_path`, which the scorer ties to later faults on the way to its sites. |
| `small` 1062 | Harm on the flows of a refuted name reopened it, and got no witnesses of its own. The verdict cleared again while that harm went on. |
| `small` 5369 and 5398, `tiny` 1983 | A wrong segment through silent routers, a merge into another fault's verdict, and an early clear. None was traced. |

The scorer counts the first three kinds, since the place that cleared held a fault. The cure is witnesses on every listed link, each with a calm of its own. That would slow the end of every wide name, and was not tried.

## What did not come again

**No host that limits its replies was named.** That holds for all the runs above, and for 190 `tiny` runs in which a third of the hosts had a limit. One of those had a false all-clear, of a verdict that had come to list many links.
In the 90 runs whose logs were searched, the dose test passed for a host's heavy loss once, at 36%, and no name followed. So the test of the dose was left as it is.
The earlier sweep's seeds pass here, also with its drones in step: `tiny` 276 on over 60 throws, `small` 86 and 107 on two each, and real agents on 25 and 55 on one. Its exact dice are lost, so that shows no cure.
Seed 107's wrong narrowing may be the first cause above, but that is a guess.

40 runs with a 70 s outage, and 40 with a silence and a dead site, had no wrong verdict.
