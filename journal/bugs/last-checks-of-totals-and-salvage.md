# What the last checks found in link totals, salvage and impact

**Found by** independent checks (model-run) of the latest fixes, on real processes.

| how it showed | cause, from reading | why the fix stays |
| --- | --- | --- |
| A flow moved from A to B in an outage, came back, and restated A before its backlog arrived. B got 260 probes and 80 losses, for 60 and 0. | `applyOldTrace` gives B all up to the last trace of A, since a trace of an unchanged path leaves no mark. | This is a regression. But on 40 random flows the new rule misplaced probes on 1 or 2, and the old one on 11. |
| A named fault's impact went from 22% to 43%, in 1 run of 4. | Not traced. A census may have been added twice. | Before, a warning never became a page. |

Both have since been fixed: [the detour](detour-took-later-probes.md) and [the impact](impact-added-up.md). So have two finds in salvage: [a refused list](salvage-sets-a-refused-list.md) and [a dropped retirement](salvage-drops-a-retirement-set-aside.md).
