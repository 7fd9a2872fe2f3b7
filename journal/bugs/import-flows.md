# An import's flows had no bound

**Found by** a model's stress test. A sweep of 4 million hosts killed a node of 2 GiB, and again at each restart.

**Cause.** Agents had allowances for flows and links, and imports had none.

**Fix.** All imports share one: 1,250,000 flows and links at once, then 150 a second. A chunk past it is refused before the log, with the time until the allowance is back.
The log carries how much is used, so that a restart or another node does not renew it.

**Test.** `TestImportsShareAnAllowanceThatOutlastsARestart`. The sweep is now refused after 20 s, at 1,659 MiB.

**Cost.** A larger import, which a large node could hold, must be run again later. Nodes that take imports at the same instant can overshoot by what is in flight.

**Rejected.** To throttle would drag an import out until its first flows had expired, and their later results would fall on no link.
