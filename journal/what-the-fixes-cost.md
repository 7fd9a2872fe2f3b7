# What the fixes to verdicts cost

`hopscope lab bench --loop --class plain --runs 128 --seed 5000`, on 32 cores. Three repeats of each commit gave the same counts.

| of 499 faults | 14f837d | 0cb2820 |
| --- | --- | --- |
| named in 90 s; in 15 s | 375; 309 | 360; 301 |
| false blame | 17, in 9 runs | 10, in 6 runs |
| contradicted by the recount | 20 | 12 |
| vague | 23 | 30 |
| no verdict in 30 s | 73 | 66 |
| lost their name while they lasted | 8 | 14 |
| false all-clears | not scored | 1 |
| CPU seconds | 8,827 to 10,061 | 8,859 to 9,111 |

A sample of 21 of these runs had shown false blame falling from 8 to 2. Its false claims had guided the fixes, so it flattered them.
Five small changes to the solver came after 0cb2820, and are not in these figures. The sweep, the 100 recordings and Kestrel size were not measured again.
