# An outside check of the promises and the upgrade, with history and partitions

This repeats [the last check](promises-with-borrowing-and-windows.md), and adds what it left out. The checker had written none of the product, but did write the two fixes below.

## Method

Each run had three voters and two workers, with TLS, in a network namespace that had only loopback. `lab run --server` fed them for 400 s from
`lab gen --size tiny --borrow 1 --faults 4 --gap 35 --hold 150 --warm 60`, raised to 8% loss. That is about 3,300 results/s, which is a light load.
About every 22 s some nodes were killed, paused, wiped or cut off for 6 to 10 s. nftables made the partitions, in one direction or both. A wipe waited until every voter served history, as the manual asks.

Clients recorded each call and its answer. They now also replaced the list of names, retired 12 silent agents, read series from every node, and set windows that ended during a fault.
The series were compared with the agents' own recording.

| run | seed | build | also |
| --- | --- | --- | --- |
| a | 8201 | 67fe2b17 | |
| b | 8202 | 69a61f38 | `close`, twice |
| c | 8203 | 69a61f38 | All nodes are down for 70 s. Reads go on for 66 s after the agents stop. |

That made 41 node faults, 11 of them partitions, with 44,840 reads and 2,400 confirmed writes.

## What held

| promise | record |
| --- | --- |
| Watermarks and counts never go back. | None did, in answers, verdicts, agents or the status's shards. |
| Results count once. | Counted equalled acknowledged. The 10 audits of runs b and c passed. That of run a was cut short by the checker's own timeout. |
| Series add up. | Answered probes were exact for all 18 sites and the 120 prefixes that were read. `sent` lacked at most 13 of 172,489, as it may for a target that never answered. Steps of 10 s, 1 minute and 10 minutes agreed. |
| History is the same on every node, also after a wipe. | Every final series and list of route changes was. No earlier read had more in a step. |
| A confirmed write is not lost, torn or revived. | None was. No retired agent was listed again. |
| A node that is cut off serves no read. | None did. |
| A verdict that outlasts its window pages. | One did after 0.2 s. The other window ended in the long outage, and it paged 15 s after the nodes started. |
| Stale reads are refused. | The oldest evidence served was 59.7 s old. |
| No false blame or false all-clear. | The scorer found none in 8 claims. One was vague. |

## A closed verdict left a lossy link `healthy`

In run b, `close` ended a named verdict whose link went on dropping 8% for 58 s. The manual promises a new verdict, and none came. The recorded checks missed that, since they only asked whether it stayed closed.
With that fault alone and no node faults, the network read `healthy` until the agents stopped, 89 s later.

The solver ended the verdict's trial as healed, and gauges ring only for what is new. A trial whose witnesses were suffering at the close now goes on, and its finding opens a new verdict (way 1).
The price is that a close within the hold-down of a true repair may give a short second verdict. That was not measured.

My first test had loss, delay and a dead link on a written network, and passed without the fix. `TestAFaultThatIsClosedByHandGetsANewVerdictOnlyIfItStillHurts` therefore also has run b's network, which fails without it.

## What else did not hold

| finding | outcome |
| --- | --- |
| Reads were fresh 15.2, 17.2 and 21.6 s after three outages, where 15 s is promised. The watermark once stood for 7.7 s, and refusals took up to 4.5 s. | Runs b and c shared three cores with other clusters, at a load average of up to 178. These promises need cores to spare. |
| `up` and `joining` in the status differed among nodes at one watermark. | They are the answering node's own view, and not from the log. |
| `evidence_through` went back by 0.3 s as sites first reported. | It is a median over the active sites, and is not promised to rise. |
| A close changed the answer, and silence changed `sites_behind`, with no new watermark. | Neither breaks the order of reads. |
| Five of 11 faults were never named, one had a second id, and one that began as the long outage ended was dated 73 s early. | These are known issues. |

## The upgrade

Three nodes and six agents ran each earlier release, with four lists, one repaired fault and three that lasted. The nodes stopped for 20 or 50 s, and started as 09e5ed4e.
In one run of each, the new agents took over the old ones' full spools. In the other, the old agents went on for 45 s first.

Lists, history and counts were whole in all six runs, and every audit passed. None of the 14 open verdicts ended, and all cleared within 20 s of the repair.
But all four that had a name turned `undetermined`, and got none again. On this network today's solver names none of those faults with no upgrade either, mostly for want of their direction.

**One bug.** c4e8eda kept no `ended`. A verdict that it had cleared and still listed took the time of the upgrade, so `report` charged 137 s and 122 s for a fault of 30 s. Its page also fired again for a second.
The upgrade now ends it when it was cleared (way 1, `TestAVerdictThatVersion1ClearedDoesNotEndAtTheUpgrade`). Two more runs charged 38 s each.

## Not checked

There were no full disks, power losses or wrong clocks, no remote write, and no shard large enough for slots of a minute. Closing an `undetermined` verdict was not tried.
