# Trials wait by the clock of their orders

**Problem.** The [headline's trip](first-clean-headline.md#a-trip-takes-82-s) takes 8 s, while cuts come every 2 s. So the solver looks at a trial three times before any shard has obeyed it.
The lab's `--lag` never showed that, since there an order is always obeyed before the next cut. I found it by reading which timers start with an order.

A trial that had heard nothing for 3 s, while its gauge still rang, was taken to have lost its agents. It was dropped for a new one, which met the same end. A fault then had no verdict of any kind.
Other timers ran out early too: eviction after 5 s, a trial's term, and the moment from which a router's replies count as asked at a lower pace.

`--queue` now holds the solver's orders back by so many cuts. All runs have 6 agents and `--lag 2s`.

| cuts late, before the fix | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| named of 4, on one network | 4 | 4 | 3 | 0 |
| their mean seconds | 17 | 18 | 55 | |

## Options

| option | outcome |
| --- | --- |
| Longer timers | Not built. They would slow a healthy cluster, and fail at the next lag. |
| Estimate the lag from the first answer to a draw | Not built. An empty draw has no answer. |
| Each report says which cut's orders it has obeyed, and timers run by that | Chosen. With orders on time nothing changes. |

| five networks, 40 faults of 60 s | named |
| --- | --- |
| 3 cuts late, before | 3 |
| 3 cuts late, after | 14 |
| that, and no move until the last is obeyed | 15 |
| that, and no name until then either | 15 |
| no queue | 17 |

The two further rules were dropped. The runs before the fix held back only the solver's orders, and those after it the whole directive. The bug is fixed, with a test.

## The headline's two odd blames

I could not reproduce the link before the faulty one, named just after a repair, nor the segment narrowed to the wrong half. There was no false name among 128 faults of 25 or 35 s, 3 cuts late, of which 31 were named.
Each had shown once in 300, so that proves little. The misdated pace of hop probes could explain the second.

Those runs had one false all-clear, on the tiny `mesh` 94204 with 16 faults of 35 s. A new finding joined an unnamed verdict whose own witnesses had already recovered, and was cleared with it.
A finding now always gives its first witnesses, and that run is the test.
