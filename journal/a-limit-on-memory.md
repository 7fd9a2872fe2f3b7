# One limit on all of a node's memory

**Problem.** A node held two to three times its live heap. Its collector was paced by the machine's spare memory, so a cgroup killed it, and `GOMEMLIMIT` knew nothing of the mapped tables, which reach 1.7 GB.

| option | |
| --- | --- |
| `GOMEMLIMIT` at a fixed share | The tables were 0.6 to 1.7 GB on the nodes of one cluster. No share suits all. |
| The limit less the tables, with Go's own guard | That lets the collector take half of the cores, just when they are needed to work off queues. Not run. |
| **The limit less all that Go does not know of, but never less than the live heap and a sixth** | The process passes its limit when live data does. Admission reads the same measure, and must stop that. |

What lies outside is the larger of the tables and what the kernel says, since a huge page is resident whole. `automemlimit` reads the cgroup.

## Measured

| | limit | resident | live |
| --- | --- | --- | --- |
| 636a9491 at full size, the four largest nodes | none | 13.6 to 15.0 GiB | |
| after, with smaller snapshots and other changes | 8 GiB | 5.0 to 7.8 GiB | 3.2 to 5.0 GiB, and 5.8 at a peak |
| 240 agents on three shared cores | none | peaks of 1,082 to 1,370 MiB | 690 to 830 MiB |
| the same | 1,100 MiB | 996 to 1,007 MiB without files, and peaks of 1,162 to 1,303 with them | 720 to 810 MiB |
| the same, a later build, overloaded | 1,100 MiB | up to 1,451 MiB | 980 to 1,110 MiB |

The collector took 15% of the CPU with no limit, at least 20% with it, and 27% in the overloaded run. So there was no spiral, and no bound either once live data had passed the limit.

A node with room still lets its heap double: a later full-size run peaked at 6.5 to 7.8 GiB, under a limit of 8. To halve that garbage would double the collector's 6% of the CPU, and cores are what is short.

## What I had missed

- **Each change of Go's limit stops the world.** At full size a stop took up to 0.46 s, and what lies outside the heap wobbles. So the limit falls at once, but rises only by a sixteenth.
- **Mapped files are resident too.** The scrub reads all of the history through its mapping. Those pages are now dropped from the process after each period, and what is left is counted.
- **An audit replays all 17 shards,** which is more than a node of 8 GiB has. It gives up at 75% of the limit.
