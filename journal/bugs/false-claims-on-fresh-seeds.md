# What the false claims on fresh seeds were

**Found by** `lab bench --loop --class plain --runs 96 --seed 7000`. Its five false claims come from four runs.

| run | cause | outcome |
| --- | --- | --- |
| `clos` 7072 | [A parallel link with no address](parallel-link-with-no-address.md). | Fixed. |
| `chain` 7063, twice | [Other faults' flows hid the well siblings](siblings-cross-the-claim.md). | Fixed. |
| `chain` 7048 | [A wrongly joined address hid a router's limit](joined-address-hid-a-limit.md). | Fixed. |
| `chain` 7083 | Hop replies put 7 nats against the faulty link, and its prior the rest. It looks like chance. | Open. |

## The first 24 runs to end, before and after

This is with the two fixes above, and those for [a dropped way back](way-back-dropped-by-luck.md) and [a new target](new-target-swamped-by-traces.md). None of the four runs is among them.

| | faults | named in 90 s | by one link | vague | false | contradicted |
| --- | --- | --- | --- | --- | --- | --- |
| before | 96 | 72 | 59 | 8 | 0 | 0 |
| after | 96 | 70 | 53 | 3 | 4 | 0 |

**So the rate of false claims is not shown to have fallen.** Any change alters later probes, and two runs that were right went wrong:

- `mesh` 7006 names the link into a router whose replies leave by the faulty link. The rival stood for links from several routers, and the claim listed one. It is [fixed](link-into-a-hub.md).
- `internet` 7005 makes three claims on a policed link, the first before any fault. See [its cause](policer-behind-peeled-flows.md).

## All of these fixes, on seeds that guided none

`lab bench --loop --class plain --runs 96 --seed 11000`, 378 faults, at c805395 and at f60c2c7:

| | named in 90 s | one link where it allows | no verdict in 30 s | median | vague | false | contradicted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 70.6% | 60.1% | 56 | 9.4 s | 5 | 11 | 6 |
| after | 71.2% | 56.3% | 64 | 10.9 s | 6 | 6 | 4 |

The false claims came from 7 runs before and 5 after, so the fall may be chance. Those left were in five runs, each with its own cause:
[`chain` 11013](other-faults-outweighed-well-flows.md), [`chain` 11028](first-router-outvoted.md), [`internet` 11030](link-cleared-by-flows-the-other-way.md),
[`internet` 11075](limited-router-proved-too-much.md) and [`mesh` 11041](parallel-link-cleared-too-soon.md).
The earlier code had 5 false claims on the seeds from 7000 and 11 here: one such table gives the rate only within a factor of two.

## What the fixes for those five cost

They were measured together with those for [a two-sided address](address-entered-from-both-sides.md), [an echo](echo-borne-out-by-excused-replies.md) and [a hole](span-over-a-limited-router.md).
Two later changes are not in the figures: lookalike routers count toward a claim's width, and a target's neighbours are pooled.

| | faults | named in 90 s; in 15 s | by one link | vague | false |
| --- | --- | --- | --- | --- | --- |
| `lab bench --loop --class plain --runs 30 --seed 13000`, before | 112 | 72; 54 | 51 | 1 | 0 |
| after | 112 | 71; 51 | 52 | 4 | 0 |
| `lab sweep --noiseless --networks 150 --sample 24 --seed 9000`, before | 2,078 | 816; 438 | 358 | 23 | 4 |
| after | 2,078 | 812; 432 | 354 | 27 | 0 |

The sweep's rows are the 2,308 cases that both programs finished. Its false claims guided the fixes, and the fresh runs had none to remove, so **a lower rate is not shown on unseen seeds.**
The earlier program went on to all 3,600 cases, and made 3 more false claims, in `mesh` 9106 and `chain` 9143. Neither case is mended.
Of the three new vague claims in the closed loop, two went with the first of the later changes.

**A lead.** In `internet` 13005, before and after, a right segment keeps listing a parallel link that 3,214 probes cross with no loss. It is never cut down.
