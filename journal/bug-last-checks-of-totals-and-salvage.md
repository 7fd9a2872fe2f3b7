# What the last checks found in link totals, salvage and impact

These are open, and have no test. **Found by** independent checks (model-run) of the latest fixes, on real processes.

| how it showed | cause, from reading | why the fix stays |
| --- | --- | --- |
| A flow moved from A to B in an outage, came back, and restated A before its backlog arrived. B got 260 probes and 80 losses, for 60 and 0. | `applyOldTrace` gives B all up to the last trace of A, since a trace of an unchanged path leaves no mark. | This is a regression. But on 40 random flows the new rule misplaced probes on 1 or 2, and the old one on 11. |
| Two lists raced, and damage hit the winner's entry. Salvage set the one that had been refused. | `ApplyPastDamage` cannot know what the lost command overwrote. | This is a regression that needs both a race and damage to that entry. Before, any damage put an older list in force. |
| A retirement in `.aside` files that were moved to `stray-1` was dropped in silence. | The stray state starts empty, and refuses to retire a site that it has not seen. | It is older than the fix. |
| A named fault's impact went from 22% to 43%, in 1 run of 4. | Not traced. A census may have been added twice. | Before, a warning never became a page. |
