# What the false claims on fresh seeds were

**Found by** `lab bench --loop --class plain --runs 96 --seed 7000`. Its five false claims come from four runs.

| run | cause | outcome |
| --- | --- | --- |
| `clos` 7072 | [A parallel link with no address](bug-parallel-link-with-no-address.md). | Fixed. |
| `chain` 7063, twice | [Other faults' flows hid the well siblings](bug-siblings-cross-the-claim.md). | Fixed. |
| `chain` 7048 | [A wrongly joined address hid a router's limit](bug-joined-address-hid-a-limit.md). | Fixed. |
| `chain` 7083 | Hop replies put 7 nats against the faulty link, and its prior the rest. It looks like chance. | Open. |

## The first 24 runs to end, before and after

This is with the two fixes above, and those for [a dropped way back](bug-way-back-dropped-by-luck.md) and [a new target](bug-new-target-swamped-by-traces.md). None of the four runs is among them.

| | faults | named in 90 s | by one link | vague | false | contradicted |
| --- | --- | --- | --- | --- | --- | --- |
| before | 96 | 72 | 59 | 8 | 0 | 0 |
| after | 96 | 70 | 53 | 3 | 4 | 0 |

**So the rate of false claims is not shown to have fallen.** Any change alters later probes, and two runs that were right went wrong:

- `mesh` 7006 names the link into a router whose replies leave by the faulty link. The rival stood for links from several routers, and the claim listed one. It is [fixed](bug-link-into-a-hub.md).
- `internet` 7005 makes three claims on a policed link, the first before any fault. See [its cause](bug-policer-behind-peeled-flows.md).
