# An outside check of the promises, with borrowing and maintenance windows

The checker wrote none of the product. It ran builds ee275612 (runs a to c) and 7032fff1 (d to f). The cluster runs were not repeated after the fixes below.

## Method

Each run had three voters and two workers on loopback, with TLS, a webhook and a checkpoint every 20 s. `lab run --server` fed them from `lab gen --size tiny --borrow 1`.
About every 20 s we killed, paused or wiped nodes for 6 to 10 s: the leader, one or both of the solver's hosts, two voters, or all five. Only one voter's disk was wiped at a time.

Clients recorded each call, its times and its answer. They read verdicts, status, agents, windows and targets from every node.
Two added and removed windows at once, and one replaced a targets list with a `site` column every 9 s. A separate program then held each read to all that had ended before it began, and `lab run` scored the verdicts.

| run | seed | network | also |
| --- | --- | --- | --- |
| a | 7101 | `--faults 8 --gap 20 --hold 70 --warm 70` | Reads go on for 66 s after the agents stop. |
| b | 7102 | The same | `close`, twice |
| c | 7101 | No events | |
| d | 7104 | `--faults 5 --gap 20 --hold 170 --warm 60`, raised to 8% loss and cut at 380 s | All nodes are down for 70 s. |
| e | 7105 | The same | `close`, twice |
| f | 7106 | `--class return-unseen --warm 80`, raised to 8% loss until second 270 | |

That made 82 node faults, 74,343 reads and 5,685 confirmed writes. Up to three clusters shared four cores of a busy machine, so the times are noisy.

## What held

| promise | record |
| --- | --- |
| Watermarks and counts never go back. | None did, for answers, verdicts or agents. |
| Results count once. | Counted equalled acknowledged at the end of each run, and all 30 audits passed. |
| A confirmed write is not lost, revived or applied twice. | None was. No write failed for want of a quorum while a majority was up. |
| A verdict keeps its id through outages. | All did. Run d had one second id among overlapping faults, and b had one for an echo. |
| No false all-clear. | The scorer found none. |
| Stale reads are refused. | The oldest evidence served was 59.9 s old. |
| The watermark moves within 5 s of losing a minority. | At most 2.4 s, in 52 faults. |
| Reads are fresh within 15 s of an outage. | At most 7.9 s, in 30 outages. |
| A verdict within a window does not page. | None did. One that narrowed into a window ended as `maintenance`. |
| A closed verdict stays closed. | All four did. |
| Borrowing does not look like loss. | Run c sent 22,602 borrowed probes through about 350 shard moves, and opened no verdict. |

## What did not

**A restored solver differed from the log**, once, in run e. The copy was replaced, and no client saw a wrong answer.
The audit passed, since it never restores, so the suspect was state that a checkpoint lacks. We replayed that node's log, restored a second solver at every cut, and compared the two.
Their saved states were equal throughout, which misled us at first. Only their orders differed, in the TTL of some pins.

A group's `clumps` was set when its incident was read, and was not saved. But pins are ordered at every cut, and they depend on it. It is saved now (way 1).

| log | restored copies that differed | with the field saved |
| --- | --- | --- |
| Run e | 6 | 0 |
| A failed run of the fault tests, which had looked like another bug, as it began when a dead site came back | 23 | 0 |

The tests of restores had missed it, since it takes light loss that has paused. `TestASolverCanBeRestoredAtEveryCutThroughPausesAndSilence` failed on one seed of four without the fix, and starts from that seed. With the fix, 12 of 12 pass.
Replaying the real log gave the field in a few runs of 9 s. A new day in virtual time on the same network timed out on the busy machine, and showed nothing.

| finding | outcome |
| --- | --- |
| One claim of 31 was false blame (run e). The segment held the faulty link, but took a router that limits its replies for a silent one. | A known issue, still open. |
| A second fault took the id of a first, on another link of the same silent router (run a). In virtual time its `since` was 77 s early. | Open. |
| `borrowing` in the status differed among nodes at one watermark, for up to 4 s, though the status was promised to be linearizable. | The promise now leaves that field out. The behaviour is the same. |
| About 11% of the two clients' changes to windows were refused as overtaken. | The command now repeats them. |
| Several sites whose own uplinks filter nothing read `can_borrow: no`, one of them for 98 s before it read `yes` again. | Not traced. |
| One refusal took 2.11 s at the client, with its handshake, where 2 s are promised from its arrival. | The busy machine leaves this undecided. |
| Eleven of the 27 faults were never named. | In virtual time, with no node faults, runs a and b missed the same seven. |

## Not checked

There were no partitions, full disks, power losses or wrong clocks. No window ended while its fault was open. Run f was meant to load borrowing, but nearly all of its sites filter sources.
