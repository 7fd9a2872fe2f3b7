# Keeping all that an incident hurt

## The problem, and how it showed

On a network of 960 prefixes, 240 had half of their branches across a named link. A look-up asked only whether the prefix's own flows crossed it. A prefix has about three, so 52 of the 240 had none there.
The verdict kept the 64 heaviest prefixes, so history lost the rest. More probes are no cure: to see each of four members once takes about eight flows a prefix.

## What to infer

Two rules add to the flows that cross the fault.

1. **Both ends of a branch.** If one flow goes from router U to router V across the fault, any flow that passes U and then V could have been hashed that way. Under least-cost routing this is exact. U and V are sought within four hops of the link.
2. **The same last router.** If a site's way to a router may cross the fault, so may its way to every prefix behind that router, whoever probes it.

I rejected a cheaper form of the first without running it: one set of routers before the fault and one after, with no pairs. A site's gateway is in the first set and most last routers in the second, so it would take in the site's other providers.

The truth is the emulator's own routing, for 32 flows from each site to each prefix, 40 s into one fault.

| network | prefixes across it | with no flow there | read healthy | missing from the record | others in the record |
| --- | --- | --- | --- | --- | --- |
| The one above | 240 | 52 | 0 | 0 | 0 of 720 |
| 9 generated ones with all quirks, where the fault was named | 1,593 | 732 | 0 | 1 | 256 of 3,612 |
| 7 more, where it was undetermined, so the record says that it is not whole | 391 | 303 | 0 | 5 | 1,658 of 3,641 |

That is `TestEveryPrefixThatMayCrossAFaultShowsIt` with `-seeds 15`; CI runs the first two. Two of the 16 miss its limits: one lacks that 1 prefix, and one holds 14% of the others, where it allows 5%.

Extra rows have `measured` false. Some come from verdicts that name more than the failing link, or whose replies cross it; I did not trace the rest. Under BGP policy the rules can take in more than this shows.

**A wrong guess.** I first took an undetermined verdict's suspects for its place. On one network of 12 they were wrong, and 5 of 19 hurt prefixes read healthy. A wide verdict that has never had a name is now not `whole`, and the prefixes of its sites are `at_risk`.

## Where to work it out

| option | |
| --- | --- |
| The solver's census lists everything | Every 10 s, each of 100 faults would put its whole list in the shards' reports, and so in the log. It has no second round, which both rules need. |
| Directives carry the places, and shards report what is new | It is deterministic, and `analyze` would have it. But it adds state to every shard and the hub, and work to every cut. |
| Each look-up works it out | It loses the past, and a drain removes the flows that show it. |
| **The leader asks the shards as a look-up does, and logs what is new** | Inference neither waits for it nor depends on it. A new leader goes on from the log. |

Only the last was built. Its costs: `analyze` and `lab run --virtual-time` have no such lists, and a verdict is unsurveyed for a moment, during which every prefix is `at_risk`.

## How to store it

A record is a list of blocks that only grows, so applying an entry decodes nothing and holds up no acknowledgement. A block has up to 2,048 prefixes, front-coded, each with the number of an interned set of sites. Checkpoints share the records and do not copy them under the lock.

For 400,000 prefixes behind 20,000 routers, each met by about 30 of 240 sites (`BenchmarkWide`, on a shared and busy machine, so the times are rough):

| | |
| --- | --- |
| The record, of 11 million rows | 7.0 MB |
| The log entry after 1% of prefixes gain a site | 45 KB |
| The leader's work to encode it; to find what is new | 0.8 s; 1.3 s |
| Does it hold this prefix? | 0.2 ms |
| The first page of rows; each later one | 1.2 s; 0.1 s |

My first test drew each prefix's measured sites at random, outside its router's set. Every set was then distinct, and the record took 16 MB. That is the worst case, but a survey cannot produce it, since the second rule puts those sites in the router's set.
A survey is repeated after 200 times as long as it took, or 10 s.

`BenchmarkAffected` builds a map of 1.2 million flows from 240 sites to 400,000 prefixes, and fails one ECMP member that nearly all of them may cross. At a load average of 100, the survey took 4.5 s, and held each shard for 160 ms over its three questions.
It found 380,000 prefixes, of which 36,000 were measured, and stored them in 2.8 MB. A look-up of one prefix held each shard for 2 ms. No running cluster of that size has been tried. There, 100 such faults at once would take minutes to survey.

A name that changes within 30 s starts the record afresh, since the first was only a wider guess. After that it only grows, so a drain loses nothing.
