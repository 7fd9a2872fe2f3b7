# Chasing the flows that suffer, and cutting flows

**Neither gained anything measurable, so neither is in the product.** The code is in the commit "Chase the flows that suffer, and order cutting flows".

## Problem

A fault on one of several links that traces cannot tell apart hurts few of a suspect's flows. Replays of `plain` seeds 61000 to 61019, with each look set beside the emulator's truth, showed four ways to miss one:

- One flow proves about 4 nats at most. Six that suffer among 19 never reach the 14 that show harm, and the trial ends as clean (61011).
- A single agent gives trials about 330 probes a second. A trial spread those over 300 flows and their routers, and its twins had 7 nats after 45 s (61009).
- The trial moves to a place that another fault's trial holds, and is ended as its double (61004).
- A claim waits up to 10 s for a parallel link that has few flows (61001).

## What was built

| rule | does |
| --- | --- |
| `recruit` | Adds up to 32 flows across the suspect that lose steady probes after the alarm. |
| `chase` | Probes the 20 likeliest undecided flows at up to 40 a second each, until 16 surely suffer. |
| `breed` | Has 4 siblings made and traced beside each of up to 12 that suffer. |
| `trail` | Keeps a trial open for 30 s while flows to two hosts newly suffer, unless its far router answers them. |
| `afford` | Divides each agent's 330 probes a second among finding flows, hop probes on them, and the rest. |
| `cut` | Has up to 64 siblings made where a rival has under 12 flows that tell it from the suspect. |

Flows to other targets, or from other sites, were not built. They were meant for Kestrel size, where nothing here was measured.

## What each gained

These are 96 fresh runs of `plain` from seed 74000, with 48 agents, all quirks and no borrowing: 387 faults. Each ended 50 s after its last onset, or once all its faults were named, so the wrong answers are floors.
"Hidden" counts the 126 faults beside a silent router or a hidden tunnel. The solver already had the tests on a fixed way back.

| on | named | in 15 s | hidden | false blame | false all-clear | vague | probes a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 291 | 249 | 75 | 1 | 1 | 6 | 28,936 |
| `cut` | 292 | 243 | 74 | 1 | 0 | 8 | 28,888 |
| `recruit` | 289 | 249 | 78 | 3, in one run | 0 | 3 | 28,861 |
| `afford` | 295 | 250 | 78 | 1 | 0 | 3 | 28,882 |
| `chase`, `breed` and `trail` | 297 | 253 | 78 | 1 | 1 | 2 | 28,903 |
| all | 288 | 246 | 75 | 0 | 0 | 2 | 28,886 |

Any change deals the luck again, and all of this is within that. `chase`, `breed` and `trail` were not measured apart.
The fleet sends no more, since agents are already near their caps: what a trial takes comes out of the steady probes. With all rules on, the faults that got no trial rose from 11 to 17. That may be this cost, or chance.

Two smaller changes were tried, for 45 s after the onset, and were not kept in that commit:

| change | class | named without | with |
| --- | --- | --- | --- |
| Trace the well flows beside dead ones without waiting for the dose test | `some-flows`, 20 runs from seed 72000 | 4 | 4 |
| Wait 25 s for a second burst after one short outage | `bursty`, 16 runs from seed 73000 | 9 | 9 |

## Wrong guesses

- **That dilution was a large gap.** Most diluted faults were missed on the first seeds, but they are few: 11 of the 96 misses here. Naming them all would add 3 points.
- **That replays show a gain.** Three diluted faults of seeds 61004 and 61009 got names with these rules on. The solver had also gained its new tests of direction by then, and fresh seeds showed nothing.
- **That more flows shorten a stretch.** The count of routers held back 41 of the 96 misses, and 41 with `cut`. The likely reason is that siblings of a flow take the ways that the map already has.
- **That dead members of a bundle wait only for traces.** Half of the misses in `some-flows` are taken for a dead end. In six replays the causes were others: several of the router's branches seemed sick, flows had moved, or no other branch was seen to lead to the same targets.

## The misses that are left

This is the product a few fixes later, without these rules: `lab bench --loop --class plain --why --runs 30`, from each of the seeds 75100, 75200 and 75300. Each column has 353 faults and 5.5 fleet-hours.

| | b632c0dd | 4d880f4c | the same, `--borrow 1` |
| --- | --- | --- | --- |
| named in 90 s | 259 | 287 | 285 |
| named in 15 s | 187 | 223 | 232 |
| false blame | 4 | 2 | 3 |
| vague | 7 | 5 | 15 |
| second id | 16 | 23 | 23 |
| missed: direction | 26 | 1 | 0 |
| missed: too many routers | 22 | 14 | 16 |
| missed: rivals left | 0 | 11 | 10 |
| missed: no alarm or no trial | 10 | 11 | 9 |
| missed: few probes | 8 | 10 | 9 |
| missed: unsure paths | 6 | 6 | 6 |
| missed: misplaced, merged or vague | 7 | 5 | 9 |
| missed: no probe could name it | 5 | 5 | 5 |
| missed: other | 10 | 3 | 4 |

Claims that are too wide are the largest part, and should be read one by one before anything more is built. Faults that get no trial, or too few probes, come next.

Delay is not short of probes. Of 8 misses in 11 runs at b632c0dd, 4 were held back as a possible detour, and 2 because only some flows of the place were slow.
The experiment to try there is one router's replies to one agent, timed on a flow across the place and on one round it.
