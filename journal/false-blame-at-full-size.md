# False blame at full size

**Problem.** A run of 300 faults with 3,000 agents has 3 to 9 false blames. Nobody had put them under causes.

**Result.** Nineteen wrong answers were set beside their scenarios' truth, and later some thirty more. [Six causes](#what-the-logs-showed) were then found and mended. Two kinds seem to have gone, but [a run still has 1 to 6](#what-they-gain).

## What the logs showed

A throwaway build printed, at each name and each narrowing, every flow's path and counts, each rival's score by its parts, and the map around the claim. It also printed each dose test.
It ran in virtual time with 500 agents, and on the wall clock with 3,000. Some scenarios drew their faults from the links that had gone wrong before.

| wrong name | cause | mend |
| --- | --- | --- |
| A policer, at 85% to 96% loss. Most of the false blame on the usual network. | Its own dose tests all failed, by up to 25 nats. But loss over 90% counted as an outage, so the proof of a light fault on the same flows stood for it. | Only loss over 98% is spared a test of its own. |
| The three links before the fault (seed 61003) | The faulty link's near router answers from its links out, and one of those addresses was joined to another router. That router's flows cleared the rung by 13 nats. Other addresses were distrusted only if nine tenths of the harm came from one router, and here it lay in three pieces. | Before an address of a link out, only a step's own addresses clear a rung. |
| The same, once that was mended | The rung was 6.2 nats behind, and 5 remove the next link. Its prior gave 2.2, though no other rival stood for that link, and a flooded router's lost replies gave 3.1. | **Taken back.** Leaving out such a rung's prior held back 5 of 275 logged names, and one was this. But with it, a case of `TestMendedClaims` listed two links whose probes contradicted the claim. That was 1 throw of 4, and may be luck. |
| One of several parallel links, between routers that both answer from their links out | One hash picks the near address and the link. So all flows at that address suffer, at every far address, which was read as a single link. | All of them are listed. |
| A stretch that holds the fault, with a flooded router called silent | No trace from the claim's sites showed the router. Other verdicts of those runs did, just before the far address or at the other end of its link. These had no log. | Such a fault is placed until a trace shows the way. |
| A name that outlasts its repair by a minute | The trial goes on to whichever flows suffer, and in a crowd some always do. Three of four were faults on one of two parallel links. This was read from the verdicts' sizes and the code. | A name is tested again once the flows that it rested on are well. |

**Wrong guesses.**

- *That a step with a hole clears the true link.* In the replay, such flows gave 121 of the rung's 851 probes, and the wrongly joined router gave 489. Many right names rest on steps with holes, so they still count.
- *That a large fleet's unseen load fools the dose test.* It was right each time. A bound that grows with the fleet was nearly built, and would have slowed every heavy fault.
- *That no other address should ever clear a rung.* "A link before a fork" then stayed a segment on 10 throws of 10. It was cut down to addresses of links out.
- A script with a second fault on the way back did not make a name outlast its repair, so that mend has only a test of its rule.

## What they gain

| 3,000 agents | named in 90 s | false claims | verdicts that named a policer on an open link | that called a flooded router silent |
| --- | --- | --- | --- | --- |
| The usual network, seed 264418: before, two runs | 270; 271 | 7; 8 | 3; 2 | 0; 0 |
| With all but the policer's mend | 270 | 4 | 2 | 0 |
| With all, and the day's other changes | 269 | 6 | 0 | 0 |
| Reply limits, seed 730915: before, two runs | 174; 178 | 5; 9 | 0; 1 | 2; 3 |
| With all, and the day's other changes | 174 | 1 | 0 | 0 |

These are single runs, on the seeds that the causes were found on, and the mends were not run apart. The two with all changes also took in less: 1.6 and 1.2 million results a second, against 1.8.
So the two kinds seem to have gone, but **no run was free of false blame.** The eleven false claims since are:

| claims | what was named |
| --- | --- |
| 2 | The policers, before their mend. |
| 3 | A hidden tunnel with a policer on one of its branches. It was named before too. Only some flows meet it, and it has no log. |
| 2 | The twin of a parallel link, where probes take one and all replies the other. That fault was named wrongly in all four runs. |
| 2 | The link next to the fault, across a router with two links. One was a narrowing, and neither has a log. |
| 1 | The other direction of a link into a silent router, which had two more faults on its links. |
| 1 | The link to a router that has only hosts behind it, for 0.4% of loss. |

A run with faults drawn from the worst links, 70 more policers and five dead links had no false claim in 210. It shows little: its agents were starved, and sent two fifths of their load.

## Left

- **Routers that hash alike.** They are a tenth of the networks, and had three later claims that stopped short, and one on the link after the fault. Only the last has a log: one hash picked a parallel link and the next hop.
- **Lost replies of a flooded router.** Its limit is looked up at one address, and is mostly known at another. If its addresses are not joined, each counts as a witness of its own. Neither was changed.
- **Narrowing.** Four right segments were cut to the wrong link, 28 to 65 s after their names. None has a log. A name is already out by then, so try a stricter threshold here first.
- **A name can still outlast its repair.** "Two faults in turn" showed it on 1 throw of 7 after the mend.
- **The emulator may starve a flooded router's nearest senders,** as it once did [at policers](even-policers.md). Most of the routers that were called silent lay beside the claim's few sites. That was read from the code, and not measured.

## Stricter thresholds were not taken

| a first name would need | of 205 with 500 agents, wait | of 150 with 3,000 starved ones | of four false names with logs |
| --- | --- | --- | --- |
| A doubt under 1 in 2,000 | up to 66 | up to 94 | 2 |
| 7 nats from the second witness of direction | 18 | 5 | 1, whose direction was right |
| No evidence over 1 nat that the last router is well | 5 | 4 | 0 |

The first row is an upper bound, since a claim's doubt is never put under half of what is allowed. How long those names would wait was not measured.
One more trip was not tried. Five of the six causes lie in the map or in a rule, and more probes would have said the same again.

The rest of this entry is the earlier study.

## The nineteen

Ten come from three runs with 3,000 agents on the wall clock (`kestrel-wide`, seed 730915, `shared-limit=0.9`), which have no log of looks. Nine come from ten virtual runs with 500 agents. One that two builds made counts once.

| kind | with 3,000; 500 | what is known | |
| --- | --- | --- | --- |
| **The fault is on a link out of the claim's last router,** or once on the link after that | 4; 4 | See below. | Open |
| A step over a router that answers, but is flooded | 2; 1 | One such router answers 10 probes a second. Of over 60 steps into the far address, none showed it. But four showed the other end of that link's /31, one of them from the very near address. | That case is fixed in a crowd. The other two were not examined, and one came with the fix. |
| A busy host that answers 50 or 100 probes a second | 2; 1 | All came in the first 160 s. Why the dose test passed is not known. The scorer counts the end of such a name as a false all-clear for each fault on a path to the host, up to eight. | Open |
| The other direction of the link | 1; 1 | In the one with a log, routers hash a flow and its reply alike, so siblings gave 16 nats. Paired hop replies gave 6.6, where 6.5 were asked. | Open |
| Two links before a target at 1.6%, for one of two parallel links at 3% | 1; 0 | Half of the flows at twice the rate look the same at first. A virtual trial of that fault fitted 2.1% on all flows, and 11 s later 3.2% on half. | Open |
| A link beside the fault, on 7 flows | 0; 1 | Not examined. | Open |
| A cleared id that another fault took, and that fell back to its old networks | 0; 1 | | [Fixed in a crowd](one-fault-one-verdict.md#what-passed-ids-on) |

## The claim that stops short

Five list three links, from a router through one branch of a diamond to where the branches meet. Three links are the most that may be named. So a trial that keeps the true link gets no name, and only one that drops it speaks.
In all eight, the faulty link's near router answers 50 or 100 probes a second.

Two trials of one such fault have logs. In both, only a rung stood for the true link. It fitted the panel as well as any rival, and lost 7 and 13 nats to flows that were taken to cross it, and came back.

They did not cross it, though [not for the reason that was guessed](#what-the-logs-showed).

To see it, play the network of seed 61003 in [the other entry](one-fault-one-verdict.md#before-and-after) to second 193, with this change. Seed 61006 shows it at second 306, with the rule `crowd` off.

## The bounds allow about this many

A claim may leave out 1 chance in 400, and a direction 1 in 90 where routers hash alike. A run makes some hundreds of claims, each at the first of many looks that passes. So a few false ones are what the thresholds buy, and no list of fixes will end them.

What stricter thresholds would hold back, of 245 first names in the logged runs:

| a name would need | names that wait | the one false name among them |
| --- | --- | --- |
| A doubt under 1 in 2,000 | 90 | waits |
| 7 nats from the second witness of direction | 22 | waits |
| No evidence over 1 nat that the last router is well | 9 | waits |

None was taken. Each was read off one false name, and telling 1% from 0.3% takes thousands of faults, at about 20 core-seconds each.
A fault that waits is now [placed](one-fault-one-verdict.md), so the second row costs less than it did. Try it first.

## The fix

A hole before an address is listed with the router that has the other end of that address's link, if traces from the step's start show that router there. It widens a claim, and orders no probes.
At first it acted only in a crowd of faults, so that small runs kept their dice. That condition has gone.

## Names that grow rarer

No cause was found. With 500 agents, each 30 faults in turn had 28, 25, 24 and 21 names in one run, and 26, 23, 24 and 24 in the other. With 3,000 agents and placed verdicts, each 50 had 30, 32, 29, 28, 25 and 24 names. Names and placed faults together stayed at 34 to 41, so the late faults are still found, and stay too wide. Leads, from second 165 with 3,000 agents:

- The threshold of alarms had already risen by its most, 6 nats. Of 208 trials with no finding, 104 had nothing to show.
- The solver held 127 limits, each for 30 minutes. Only 47 were at an address or target that has one. The rest were elsewhere, mostly on routers and holes, and as guesses that rise. Many may lie beside a true one.
- A gauge whose trial found harm rings again only for more, or after up to 192 s. Every fault's echoes do that to the links around it.
