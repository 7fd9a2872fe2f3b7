# Wrong and missing names that had no test

**Found by** earlier hunts (model-run). Each was tried again, to give it an expected failure.

| case | what showed | test |
| --- | --- | --- |
| A router's verdict takes in the links of a segment through it | Always, given the two findings. | `routers_test.go` |
| A router answers 60 ms late, before a link that adds 30 | The healthy link before it is named on 17 seeds of 20. | `slowrouter.txt` |
| A router with no siblings loses 15% | It is not named in 45 s on 20 seeds of 20. The four that were read stay `undetermined`, since the loss may be on the way back. No claim was false. | `lonerouter.txt` |
| `lab days --seed 5000035` | A healthy segment is named at 284 s, 55 s after a dead router's repair. It was [a policer](policer-filled-by-trials-was-named.md). | `own_probes_test.go` |
| `lab days --seed 5000060` | No false claim on two later builds, so it left the known issues. Nothing was aimed at it, and its cause may remain. | None |
| Three agents, and a link that loses 30% of UDP | Named within 15 s on 20 seeds of 20. That is one network and one rate, so the known issue stays. | None |

Two faults on links into one address, from two of a diamond's four routers, were both named on 20 seeds of 20. The routers were not forced to be joined, so that known issue stays.
The lone lossy router was left: with no sibling and no one-way flow, nothing tells it from loss on a way back that no trace shows.
