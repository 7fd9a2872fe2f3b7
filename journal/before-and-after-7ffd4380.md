# Accuracy and cost before and after the fixes, at 7ffd4380

The fixes from 5606a592 to 7ffd4380 make no difference that these samples can show, except perhaps fewer false blames with borrowing.
Against b632c0dd, 04d67fa5 takes about a fifth more CPU under load, and its watermark is 1.1 s older.
The emulator also changed how it draws each packet's luck between 5606a592 and 7ffd4380, so equal seeds share their networks and faults, but not every loss.

## Plain faults

`hopscope lab bench --loop --class plain --runs 60 --seed 209100 --why`, once for each column, on a 32-core machine with no other work.

**My time limit of 200 s was too short, and cut all four.** The columns therefore hold different runs, and lack the slowest, which may be the hardest.
The first lost the most, as its VM waited for the host's CPUs. I kept only totals, so the runs cannot be paired, and there was no time to repeat them. Allow 300 s or more.

| | 5606a592 | 7ffd4380 | 5606a592, `--borrow 1` | 7ffd4380, `--borrow 1` |
| --- | --- | --- | --- | --- |
| runs that ended | 41 | 58 | 55 | 57 |
| faults | 158 | 226 | 215 | 221 |
| named in 90 s | 126, 79.7% | 174, 77.0% | 169, 78.6% | 177, 80.1% |
| named in 15 s | 95, 60.1% | 142, 62.8% | 124, 57.7% | 129, 58.4% |
| median, s | 10.2 | 8.8 | 10.5 | 10.6 |
| no verdict in 30 s | 22 | 33 | 29 | 33 |
| right claims | 235 | 330 | 285 | 303 |
| vague | 8 | 11 | 10 | 13 |
| false blame | 1 | 1 | 6 | 0 |
| contradicted by the recount | 1 | 5 | 2 | 3 |
| renamed | 7 | 11 | 7 | 8 |
| dropped | 4 | 5 | 5 | 5 |
| slow to clear | 7 | 2 | 3 | 3 |
| false all-clear, or stuck | 0 | 0 | 0 | 0 |
| second id | 7 | 7 | 7 | 8 |
| misses by `most-routers` | 8 | 19 | 6 | 8 |

Nobody has replayed the contradicted claims, or the misses by `most-routers`. Both rose without borrowing, on more runs.
The six false blames may come from fewer runs than six, and I did not check that those runs ended on 7ffd4380.

The manual had 84% named, and 81% with borrowing, for 240534c6 on seed 109100. Both builds name fewer here without borrowing. The seeds differ, so that does not tell a cost of earlier fixes from luck.

## Days

`hopscope lab days --days 500 --seed 2090000`. A limit of 260 s cut one day of 5606a592.

| | 5606a592 | 7ffd4380 |
| --- | --- | --- |
| days | 499 | 500 |
| failed | 107 | 104 |
| false all-clear | 7 | 6 |
| no verdict for 90 s | 52 | 48 |
| stuck | 27 | 27 |
| second id, and never merged | 25, 20 | 25, 20 |
| false blame | 5 | 4 |
| named in 90 s | 435 of 1,026 | 432 of 1,028 |
| verdicts in calm | 22 | 17 |
| `since` over 5 s off | 8 | 7 |
| `ended` over 5 s off | 20 | 23 |
| CPU-s | 7,846 | 7,522 |

The manual's earlier 33 failures in 300 days did not count faults with no verdict for 90 s, so they cannot be compared with these.

## Under load

[performance.md](runs-before-636a9491.md#a-fixed-load-on-one-machine) has the command and all six runs. These are their medians, at 2.0M results/s on five 4-core nodes.

| | b632c0dd | 04d67fa5 |
| --- | --- | --- |
| CPU-s per million | 5.66 | 6.77 |
| watermark's median age when warm | 1.32 s | 2.42 s |
| acknowledgement, p99 | 181 ms | 256 ms |
| largest node | 5.68 GiB | 6.03 GiB |

Only the ranges of the acknowledgements overlap. 7ffd4380 was not run under this load.

04d67fa5's final count was up to 1.2% short. It was read 2 s after the load, which is less than its watermark's age. `scripts/load` now settles first.
That was not rerun, so these runs do not show that its count is exact.
