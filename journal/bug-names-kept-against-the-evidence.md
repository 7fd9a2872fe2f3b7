# Narrowing, widening and keeping a name skipped most checks

**Found by** a study of wrong names, and a hunt on fresh seeds (both model-run).

**How it showed.** Only a new name had to pass the objections. Narrowing had a copy of a few, widening of two, and a held name of none: it stood for 15 s whatever its own routers' replies said.

**Fix** (`justify.go`). One table lists every flaw, and the uses that it bars. Naming, narrowing, widening and keeping all ask `flaw`, which changes nothing and orders no probe.

- Narrowing now also needs sure paths, a last router that does not answer well, and no better fit by several faults.
- A held name is widened or taken back at once if its first router's replies suffer by 7 nats, or its last one's are lately well by 14.
- Probes that come back must clear a place by the log of the number of 30 s windows more. One window's odds hold however often they are looked at, but each new window is a new try. Other trials of the same suspect are not yet counted.

Hosts (`blameEnd`), ways back, the joining of findings in one verdict and adopted names do not go through it.

## A second name on the flows of a named link

`lab bench --loop --size tiny --faults 10 --gap 12 --hold 45 --runs 1 --family internet --seed 8120027` showed it, on one build.
A named link's near router had addresses that were not joined, so the name did not hold their flows. A second trial took those, and that router's lost replies put the fault before it.
A claim now waits while its flows all come to the far address of a named link, and no probe has cleared that link. With this rule that run made no false claim. It is one seed.

## A name outlasted its repair

A named trial moved to a step that 8 flows took. Such a rival has no other flows, so the test of whether the siblings suffer too never began, and three pairs could not have given its 14 nats.
Harm to any of the trial's other flows now starts it, and a name goes once nothing has spoken for its way out for 15 s.
LIFE

**Tests.** `justify_test.go`, and "a name with few pairs left…" in `life.txt`.

**Cost.** COST

## What the hunt found, before these changes

| runs | false | contradicted |
| --- | --- | --- |
| 700 overlapping faults on six agents, from seed 8120000 | 1, a name that outlasted its repair in one hold-down after another (scatter 8120046) | 4 runs |
| 30 plain runs with 48 agents and `--borrow 1`, from 8120500 | 0 | 2 runs |
| About 400 swept delays, bursts, dead links, heavy and partial loss, from 8130100 | 1 (clos 8130426, `link:l74:r14`, dead) | not counted |

- So borrowing's false claims did not show again. Nor did scatter 91129, chain 76208 with egresses, chain 3340004, or the study's five swept replays. Each was run once, and their causes may well remain.
- Four of the six contradicted runs name the right place. Their `since` is that of earlier harm with no name, 24 to 82 s too early, and the recount starts there. The finding's flows had suffered from that harm too, so only the link's gauge has the right date. Not fixed.
- One lists a first link that the fleet's other flows clear: a rung draws controls only for its top section. One joins two faults in a verdict. Neither is fixed.
- In mesh 109136, a gap of two hops holds a silent router and one that gives 20 replies a second, and that answered no flow of any trial that made a claim. The faulty link is in the gap. Clos 8130426 looks the same. Not fixed.
