# One test of whether the evidence justifies a place

**Built and measured, but not in the product.** It mended the cases that it was written from, and showed no gain on fresh seeds.
It also made `TestOverlappingFaults` seed 8156 blame falsely: a segment was cut down past its fault, after the run had taken another course. That was not traced.

## What was built

Only a new name has to pass the objections. Narrowing has a copy of a few, widening of two, and a held name of none. One table listed every flaw and the uses that it bars, and a function with no side effects served all four.
Hosts, ways back, joined findings and adopted names did not go through it.

| change | before | after |
| --- | --- | --- |
| A held name goes at once if its own routers' replies plainly contradict it. Each new 30 s window of counts must clear a rival by the log of their number more. | | Only unit tests. |
| A claim waits while all its flows come to the far address of a named link that no probe has cleared. That link's near router may have addresses that are not joined. | A false claim on tiny internet 8120027, with the first row's changes | None, on that one seed |
| Harm to any of a named trial's other flows starts the test of its siblings, and 15 s with no sign of the way out ends the name. A trial had moved to a step that 8 flows took. | "A name with few pairs left…" false on 1 seed of 20 | 0 of 20 |
| A router lists only links that touch it. Its name stands under its other likely addresses, which `stands` does not know. | In one run its addresses changed 11 times, and it got a second id | Once, and one id |
| A router's delay of half or twice the link's counts as crossings only if a second router has it too. | Twice: false on 2 seeds of 2 | Right on the one that was run |
| A recording's loss in bursts, or on some flows, must exceed its load's growth. | The policer of `policed.txt` named on 9 seeds of 20 | 7 of 20 |

The fourth and fifth rows stand by themselves, and are the ones to take first.

On `lab bench --loop --size tiny --faults 10 --gap 12 --hold 45 --runs 20 --seed 8140000`, all of it named 128 of 200 faults against 131. It had one false claim against none: a name that outlasted its repair.

## What fresh seeds showed without it

| runs | false | contradicted |
| --- | --- | --- |
| 700 such overlapping faults, from seed 8120000 | 1: on scatter 8120046, a name stood for 40 s after its finding was taken back | 4 runs |
| 30 plain runs with 48 agents and `--borrow 1`, from 8120500 | 0 | 2 runs |
| Over 350 swept delays, bursts, dead links, heavy and partial losses, from 8130100 | 1: clos 8130426, `link:l74:r14`, dead | not counted |

- Four of the six contradicted runs name the right place. Their `since` is 24 to 82 s too early, that of earlier harm, and the recount starts there. In the one that was read, the finding's flows had suffered from that harm too, and only the link's gauge had the right date.
- One lists a first link that the fleet's other flows clear, and that its trial had hardly probed. One joins two faults in a verdict.
- In mesh 109136, the gap of two hops holds a silent router and one that gives 20 replies a second, which answered none of the trial's flows. The faulty link is in the gap. Clos 8130426 looks the same.
- Scatter 91129, chain 76208 with egresses and chain 3340004 made no false claim on their own replays, and nor did over 70 cases of bursts. So they left the known issues. No cause was found for any, and all may remain.

The attempt is commit 256acacd, which the history keeps without its changes. Its parts for a router's addresses and for slow routers stand alone.
Overlapping faults 8156 also failed and passed with another change of the same day, so that false blame may not be this one's.
