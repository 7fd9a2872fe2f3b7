# The promises and the upgrade from 636a9491, checked from outside

A tester (a model) that wrote none of the product listed what the brief and the manual promise. It recorded what clients sent and got while nodes failed under load, and checked each record against that list.
The recorder shares no code with the product. It ran on eight cores of a machine that other work kept busy, at 10,000 to 20,000 results a second. **Nothing here ran at full size.**

**No acknowledged result was lost or counted twice, no watermark went back, nothing stale was served, and no healthy place was named.** One verdict was cleared while its fault went on, and the 15 s after an outage was missed where the solver skipped the log.

## What is newly promised

| subject | the promises that were checked |
| --- | --- |
| Enrolment | A repeat or a renewal keeps its id. Of two that race for a name, one wins. A token enrols just its number. A confirmed key works on every node, and outlives every fault. |
| Revocation | A revoked key writes nothing after 2 s, and cannot renew or enrol again. A revoked token enrols nobody, and its agents go on. A key that was replaced twice is refused. |
| Feeds | Every route is listed with its origin. A withdrawal, a lost session or a killed feed removes nothing. The list never goes back. |
| Steering | Nothing moves before a fault. Routes carry `NO_EXPORT`, and are withdrawn within 10 s of refused reads. The controller outlives the nodes' faults. |
| Placed verdicts | One is `undetermined`, has candidates and no links, and at most two networks. The scorer holds those networks to the truth. |
| Standbys, and a solver's skip | Counts stay exact, no copy differs, and no open verdict vanishes. |
| The limit on memory | A node keeps within it, and takes results on known flows. |

Not recorded: a feed's flow records, the expiry of keys, a move's effect on traffic, wrong clocks, hung disks and alerts. They have their own tests.

## What is weaker than at 636a9491

Each sentence of that manual which is gone was read beside its nearest successor. The five promises are all there, word for word. These are weaker, and the manual says so:

| at 636a9491 | now |
| --- | --- |
| A lost solver replays the log, so every fault in it is weighed. | A busy one skips it. A fault that began and ended meanwhile gets no verdict. |
| `audit` reproduces every answer since the last upgrade's first checkpoint. | Not those between a skip and the next checkpoint. It also gives up near the limit on memory. |
| Memory is bounded by the limits on what may be sent. | The same, but a node can pass its own new limit. A full map refuses flows, whose results are then unplaced. |
| A cut comes four times a second. | They are up to 8 s apart while the solver is busy. |
| A lost twin is replaced. | A busy cluster leaves some shards with one copy while a member is down. |
| A busy cluster saves a checkpoint within 64 s. | Within 2 minutes. |
| Look-ups and pages are served. | They can get 429. `/v1/verdicts` and `/v1/status` cannot. |
| The example controller changes nothing while reads are refused. | `steer` withdraws its moves. It also takes longer to move traffic back. |

## Records at 72409b02

"Eager" is a build in which every site shard has a standby, and the solver skips once it is 2 s behind. No load that fits one machine reaches that code otherwise.

| nodes and build | faults | requests | outcome |
| --- | --- | --- | --- |
| 3 voters and 2 workers, then silence | 32 | 86,000 | All 55 lines held. |
| 5 voters and 3 workers, with full, rotten and wiped disks | 18 | 50,000 | All 55 held. |
| 5 voters, eager, with enrolment | 23, and 4 skips | 68,000 | 62 held. Once, reads took 15.005 s to be fresh. |
| 5 voters and 3 workers, eager, with enrolment and bad disks | 22, and 5 skips | 65,000 | 63 held. After three losses of the solver in 25 s, reads took 30 s to be fresh. |
| 3 voters and 2 workers with `--memory-limit 160MiB` | 21 | 46,000 | No node held over 159 MiB, where they had taken 220. `audit` gave up, and said why. The other 63 held. |
| 48 real agents with a feed and `steer`, eager | 14, and 4 skips | | All 22 held. The count was just what the agents had made. No false blame or all-clear, in 24 faults of the network. |
| The same on the usual build | 15 | | All 21 held. No false blame in 26 faults, but **one false all-clear.** |

That one followed an outage of 16 s. An `undetermined` verdict, whose own fault had ended, took the name of a new fault, and was cleared 3 s later. The fault went on for 40 s, and was named again under another id after 22 s.
Perhaps its old witnesses ended it; that was not traced. It is a [known issue](../docs/known-issues.md).

Only one of these controllers held a move when reads were refused. It withdrew that after 7 s.

## Records at 2fecf7d5

This is after the solver's changes for hosts, false blames, names and storms. The first four ran at once.
Two small changes came later, and were read but not recorded: trials get more replies only in large fleets, and an agent's guard for a flow with no path.

| nodes and build | faults | requests | outcome |
| --- | --- | --- | --- |
| 3 voters and 2 workers, with enrolment, then silence | 28 | 83,000 | All 64 lines held. |
| 5 voters and 3 workers, eager, with enrolment and bad disks | 23, and 5 skips | 68,000 | 62 held. Two waits were too long, both for one skip that a power loss of 9 s followed: the watermark stood for 35 s. |
| 48 real agents with a feed and `steer` | 14 | | All 21 held, and moves were withdrawn in time. No false blame or all-clear in 22 faults. One claim was vague. |
| An upgrade from 636a9491, node by node, with six verdicts open | | | All 27 held. |
| 48 real agents among many faults, while shards moved and nodes died for 400 s | | | No copy differed, and the counts agreed. |
| In virtual time, a solver that is restored at every cut | | | It agreed with its twin on 8 fresh seeds. |

## The upgrade

But for the last row, each cluster of 636a9491 had 3 voters and 2 workers, with five lists, a window, an import and a revocation. It had past, closed and open verdicts, and 48 old agents that went on probing. Each lost power again after the upgrade.

| how | reads were fresh after | outcome |
| --- | --- | --- |
| As the changelog says; then new agents on the old ones' spools, with 1,446 and 1,690 batches waiting | 6 s | Whole. |
| Killed, with the agents paused | 2 to 3 s | Whole. Every link's totals were the very same. |
| Node by node | 3 s from the last | Whole. **The first new node stops all the old ones,** as the changelog warns. So this is an outage, which lasted 48 s. |
| Node by node under the recorder, among 24 other faults | | All 64 lines held. |

Whole means that the count equalled all that the agents had made, and that lists, windows, credentials, past changes and series were as before. Every verdict kept its id, and `audit` found nothing.

Names are tested again after an upgrade, and do not all come back at once. A link can be a segment for 40 s. Of the 22 names that were open at five upgrades, three were `undetermined` 40 s later.
After the outage of 48 s, two true names read `refuted` for a second, which advises telling the provider that its link may be sound. That rule is older than 636a9491, and is now a [known issue](../docs/known-issues.md).

## What was wrong

**`audit` passed over answers in silence,** after an upgrade or a skip. It also forgot those that it had reproduced before. It now says how many it could not check: 897 of 1,028 in one upgrade.
A checkpoint right after each handover would close most of that gap, and shorten a second loss of the solver. It was not tried, since it adds work just when a busy cluster is catching up.

**A change to the solver made it panic after a restore,** and was mended before it was merged. It read the legs of a segment's own flow. Those are a cache, which is drawn only for the panel, and that flow had left the panel for another fault's shadow.
The running twin still had them, so the copies differed too. One run of 330 s on real nodes found it, with 40 faults and constant restarts. A guard on the cache being empty would have stopped the panic, and left the difference.

**These records missed one bug.** After a handover, a fleet of some hundreds [lost half of its probes](lost-shards.md#the-fleet-lost-half-of-its-probes-after-a-skip). A run at full size found it. With 48 agents it cannot happen, and no line here checks the rate of probes.

Two alarms were the checker's own. A past minute's series can grow, when a flow that had only lost probes is first answered. And two links can share both addresses and differ in `hidden_hops`.
A control settled the second: one data directory was opened by the old program and by the new, and both gave the same totals.

## Tests that changed

| test | judged |
| --- | --- |
| `TestOtherFilesAreRefused`, whose "newer" version went from 5 to 6 | As strict. It fails if a newer file is taken, or an older one refused. But no test of the package failed if the program refused its own files. One now does. |
| `TestAShortBeatBringsALargeFleetNoMoreRoundsOfPlans`, deleted | Rightly. It was newer than 636a9491, and held only the rule that was taken back. The planner's tests fail if a large fleet misses every other turn. |
| `TestHabitsOnLinux/listeners` | On Linux it now excuses the resets that follow a test of a backlog, and so misses an agent that sends no reset ahead of a SYN. A new test in virtual time allows no reset at all, and fails on that bug. Together they are as strict. |
| The tests of the lab's mesh | The comparison with one walker is the same, on one more layout. A late part is now judged in virtual time. A lost part is named and no longer ends the run, by design. |
| A floor for `place/routers_that_answer_from_the_link_out`, which had none | Measured again at the floors' own commit, with the same result: 10 misses, 1 false all-clear and 2 broken promises in 20 throws. |
| Without the tag `long`, one script of each file runs, where two did, and `solve/scripts` not at all | CI runs them all with it. A plain `go test` is weaker. |
| `TestAHoleIsListedWithTheRouterThatHasTheOtherEndOfItsLastLink` | The same claims, which must now hold outside a crowd too. |
| `TestOrdersAreServed` | Its clerk also learns the flows that pins report. No limit changed. |
| The lists of unlucky cases, which gained 12 and lost one | Accepted by [the usual rule](../docs/testing.md), and not played again here. On the usual dice one of them now blames falsely, and one clears falsely. |

## Records at 8c3e826e

The same four scripts ran once more, together, on the final build. Counts were exact, no watermark went back, nothing stale was served, and the two runs with real agents had no false blame or false all-clear. Three lines broke.

| run | broke | |
| --- | --- | --- |
| Five voters and workers, with skips forced | Reads were fresh 22 s after a power loss. | Known. |
| The same | Two nodes still took a key that had been replaced twice. | Both were cut off at the time, so they could save nothing. |
| The upgrade, node by node | One verdict of six did not list every prefix that it had listed before. It had 545 rows, and then 600. | Not traced. The earlier upgrades did not show it. |
