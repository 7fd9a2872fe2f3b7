# A network's series lacked some of its loss, and a report some spells

**Found by** testers of earlier fixes, and kept as known issues.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A fault that swelled and eased was charged by its small size. | A charge is capped by the worst version, and only a change of claim or severity made one. | The history also gets a version when a name's size has grown by a quarter. Alerts and `history` do not. | `TestTheHistoryGetsAFaultAtItsWorst` |
| 0 of 500 lost probes were charged. | Another network's like fault filled the 12 steps of the baseline. | If the baseline leaves the incident under half of its measured size, and the day before was calmer, it is charged that size. | `TestALikeFaultJustBeforeIsNoBaseline` |
| Spells of 3 and 2 minutes from c4e8eda were one incident of 42. | That release counted no recurrences, and a reopened verdict may keep its onset. | A version that is open after a cleared one begins a spell, at its watermark. | `TestEverySpellOfTheFirstReleaseIsCharged` |

**Cost.** A number for each open verdict in the state, and at most 21 more versions as a loss grows from 1% to 100%.

**Not chosen.** A longer baseline for all. Another's fault that goes on would then be charged twice.
