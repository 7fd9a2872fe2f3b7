# A fault that was lost from sight read as repaired, and a merge was guessed

**Found by** the known issues, and by the new life cycle, in which a verdict no longer just goes.

**Problem.** Alerts are derived from the history of verdicts. A verdict that left the list said nothing of why, so the alert guessed: `merged` if a like fault had paged at
about that time, and otherwise `unconfirmed`. Either way a webhook got `status: resolved`, and most receivers read no further.

**The rule.** An alert ends only by a field of the verdict: `cleared`, or `closed` with its `reason_code`. `unconfirmed` makes it quieter, and ends nothing. No sentence is compared.

| receiver | when the place is lost from sight | why |
| --- | --- | --- |
| Webhook | The same key fires on, as a warning. | It knows an alert by key, so any end is taken for a repair. |
| Alertmanager | The page ends, and `HopscopeRepairUnconfirmed` fires for as long as the verdict is listed. | Labels identify an alert there, so the severity cannot fall. The sample route groups the two. |

**Rejected, on paper.** A third status, such as `unconfirmed`. A receiver that follows the released manual tests for one of two values, and half of them would take the third for an end.

**A hole that the fields open.** A critical verdict can be merged into one that does not page yet. Ending its alert then would silence a fault that goes on. So the alert rides
on the other verdict, under its own key, until that is as loud or ends. `TestAFaultThatHasPagedFiresUntilItEnds` checks on 300 random histories of four verdicts that something
fires exactly while a fault that has paged is open.

**What stays of the guess.** A history from a0bae613 holds verdicts that vanished. To call them all unconfirmed would page, at each upgrade, for every merge of the last hour. `vanished.go` reads those.

## A page from a lost history

After an accepted loss no node knows the lost verdict's key, so none can end it.

| option | why not |
| --- | --- |
| A short lease | An outage of Hopscope would then read as a repair. |
| Ends for the next hundred ids | It is a guess, and fills a strict receiver's log with unknown keys. |
| Ends from the stray log, at its salvage | The disk may be gone for good. |
| **Each post lists what is open** | Chosen. A new leader always posts, so the list arrives at once. It bears its time, so a paused leader's late post ends nothing newer. |

This is a fix for receivers that read the list (`TestAPageFromALostHistoryIsEndedByTheListOfOpenOnes`). For any other, and for Alertmanager, the page lapses with its 24 h lease.
That takes the loss of a majority of disks, which is outside the promises.

## Closing by hand

`hopscope close` is a command like a list's: it carries `Hopscope-After`, dies with its author's credential, and a repeat is confirmed without a second effect.
Its first test failed: the answer's encoding was cached by watermark, and a close changes the answer without moving that. The cache's key now counts the open verdicts.
Reading the new life cycle showed a race: the solver can clear a verdict just after it was closed, and the alert's summary would then have crashed the node. A closed episode now takes no later version.
A close is not salvaged from a stray log. The id may mean another fault in the surviving history, and a verdict that stays open is the safe side.

**Tests that changed.** Two expected failures are now plain tests against a real HTTP receiver. Two cases in `delivery_test.go` expected a webhook to show only the warning, and now expect the fault beside it.
