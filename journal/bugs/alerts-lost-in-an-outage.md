# A receiver that was away never heard of a fault, or of its end

**Found by** independent checks of the clients and of use in the field, both by models.

**How it showed.** A webhook refused calls for 5 minutes after a fault's end. If the leader had restarted meanwhile, the page stood for 24 h. If the webhook had missed the start too, it heard nothing.

**Cause.** An end over 5 minutes old went only to a receiver that this process remembered telling of the start.

**Fix.** Memory only spares repeats. An end is due until the receiver takes it, for the 24 h of a lease. Alertmanager's 5 minutes of repeats count from when it first takes one.
Ends are posted after firing alerts and apart from them, so a backlog that is refused holds up no page. An alert that was sent and that the history no longer gives is ended too:
a warning whose verdict turned up again, or a fault whose start was trimmed. That last step does rest on memory, though on that of any node that sent it.

**Tests.** `TestAnEndOutlastsAnOutageOfTheReceiverAndARestart`, `TestAReceiverHearsOfAFaultThatCameAndWentWhileItWasAway`, `TestAnAlertThatTheHistoryNoLongerGivesIsEnded`, `TestReceiversEndUpWithTheTruthUnderRandomFaults`.

**Cost.** A webhook hears the last day's ends again after each election, and Alertmanager after each start of a node. Each read goes over a day's alerts for each receiver:
2 to 5 ms with 100 alerts a day and 100 to 180 ms with 5,000, on a busy machine, before some string work was taken out. Logging what was delivered would avoid both, at the price of a new kind of entry.

**A wrong turn.** Keeping ends for a day showed that `merged` turned into `unconfirmed` once the other fault was lost from sight, hours later. `TestAMergedFaultStaysMergedWhenTheOtherIsLost` holds that.
