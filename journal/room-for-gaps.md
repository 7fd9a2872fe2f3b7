# Missing batches must not cost more than those that come

**The problem.** A cluster that refuses batches opens gaps in every agent's numbers. Each flow then keeps a journal of its results' times, in case a late trace moves it.
In a collapse on five real nodes, journals and earlier paths held about 4 GB of 24, and counting the replies that waited for their flows took 3% of all CPU. So shedding load added load.

`BenchmarkASecondWithBatchesMissing` and `BenchmarkASecondWithDefinitionsMissing` have one shard of 115,000 flows. One run of each, on a busy machine:

| a second of it | 636a9491: ms; heap, MiB | now |
| --- | --- | --- |
| nothing missing | 49; 52 | 42; 54 |
| a quarter of the batches missing, for 90 s | 82; 229 | 52; 89 |
| 370,000 results a second with no definition, for 48 s | 325; 85 | 79; 110 |

## Journals

| option | outcome |
| --- | --- |
| No journals under load | Not built. A late trace would leave all of a flow's older probes unplaced, just when most traces are late. |
| A total that is counted, with journals refused past it | Not built. The first flows would take all the room, and the rest would have none. |
| Equal parts of a total, by the number of flows that need one | Chosen. Up to 26,000 flows have 40 spans each, as before, and 115,000 have 9. |

Spans are joined and never divided, so every probe is still on its own links or counted as unplaced. The same rule bounds sightings, earlier paths and what those were paid.
Building the spans in scratch space, and reading the rings only from the journal's end, took the garbage of a gap from 22 MB a second to under 1.

A first version trimmed a journal when its capacity was too large. A restored copy has other capacities than its twin, so they would have differed. Only lengths may decide what is joined.

## Results that wait for their flows

Each batch counted the replies of up to 32,768 waiting results. Each cut looked up the agent of up to 262,144 sums, and built their index again.
The replies now have a running count, and a run of one agent's results shares a look-up. Past 16,384 sums they are checked less often, down to every 16 s. They count only in totals, so no verdict waits for them.
The index of the sums is now kept between checks, which is the extra heap in the table.

## The map

Only each agent's flows had a limit. A shard now refuses flows past 1,048,576, and imports past three quarters of that.
A limit from the node's memory would fit better, but twins on unlike nodes would then refuse different flows. It would have to be a setting in the log.
The constant stops one runaway site or import. It does not keep seven full shards within 8 GiB. Links and addresses have no limit of their own, and leave an hour after their last flow.
