# An echo has the size of its cause

**Problem.** Harm that began with a named fault was put down to it unless it hurt twice the traffic. On `three-transits`, 20% loss in transit so hid 15% loss on another network's way back. It paged on 1 seed of 6.
A share of traffic cannot settle this, since any site's replies may cross a transit link. But replies that cross a fault lose at least what one crossing takes.

| measure of the two losses | result |
| --- | --- |
| The trials' own fitted rates | Useless. They are clamped to a grid. True echoes of a 20% fault read from 17% to 24%, the fault from 18% to 22%, and the 15% harm from 13% to 18%. |
| Raw counts of the same seconds, against the fault's one-way counts between agents, or half of its round trips' | Chosen. The harm must lose under 85% as much, by 9 nats. |

The second fault now pages within 50 s on 9 seeds of 10, after 19 to 38 s. The tenth has its verdict. In 12 runs with one 20% fault on another link each, the test never fired. The switch is `echo-size`.

The first version read the named fault's trial from within other trials' looks. Those run side by side, so copies of the solver could have differed. The test now runs as harm is filed, and the harm remembers the result.
The ten seeds are from before that move; only the written case was run after it.

## A segment may be a router

With 10% loss in the router `a-lon`, its echo paged. Two rules make allowance for a router, but only once it is named as one, and its first name is often a segment through it.
On seed 1 that name stood from 65 to 71 s. `singledOut` gave the echo an id at 69 s. Then `unlike` took 67 losses in 345 probes for more than one crossing, and the harm remembered that.
Both now treat a segment through a router like the router. `beyond` and the paging rule were wrong guesses.

| `three-transits` | before | after |
| --- | --- | --- |
| The router alone, seeds 1 to 41: its echo pages | 9 | 1 |
| A link and a way back fail together, 3 pairs on 10 seeds: a second page | 30 | 30 |
| The router and 20% on a way back fail together, 10 seeds: a second page | 3 | 1 |

The last row is the cost: 20% is what two crossings of that router would take.
Seed 17 still pages for the echo, since its segment narrows to one link. Seed 20 pages twice for one verdict, before and after, as that goes from one site to two.

## What it leaves

- Harm as heavy as the named fault looks like its echo to every probe. Heavier harm is [now told from one](a-fault-explains-only-its-own-loss.md).
- A per-packet balancer on a way back would make a true echo lighter, and give it an `undetermined` verdict of its own. That was not measured.
