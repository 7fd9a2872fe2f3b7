# A link's total fell in an upgrade

An outside tester saw one link of 2,271 lose one probe in a live upgrade from b632c0dd. We ran three nodes under 48 emulated agents for a minute, stopped the agents, and compared every link's totals. Each row is one run.

| after | links | whose totals differ | `results_counted` | `results_unplaced` |
| --- | --- | --- | --- | --- |
| A restart of b632c0dd | 3,384 | 0 | the same | the same |
| An upgrade from b632c0dd | 3,553 | 261 | the same | from 1,146 to 223,433 |
| An upgrade from 636a9491 | 3,944 | 0 | the same | the same |

No result is lost. The new shards count the log since the last save, and 636a9491 changed [which probes a link is charged with](totals-lacked-probes-across-holes.md). In the links that we looked at, only lost probes had gone. We did not trace which rule took them.

Totals also fall with no upgrade, when a late trace moves probes to another path: 10 times in a minute on b632c0dd, while the agents ran. So a live comparison cannot ask that none falls.

Nothing was changed but the changelog and the manual.
