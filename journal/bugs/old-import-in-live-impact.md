# An old import changed a live verdict's impact

A tester (model-run) imported yesterday's recording of a retired site while a link that it had used was named. The impact went from 17% and one site to 46% and two. The `site` label went, so the alert paged through a silence.

- **Cause.** A recorded flow stays on the map for 15 minutes after its import, whatever the age of its evidence. `Desk.probed` took each for one with results to come, so censuses counted it and trials drew it.
- **Fix.** `Desk.current`: a recorded flow counts while its newest result or trace is under 15 minutes old, as its site does. Beside agents the limit is 2 minutes. `analyze` counts all of its flows, as before.
- **Test.** `TestAnOldRecordingAddsNothingToALiveImpact`. The tester's script stays at 17%, with the import before or after the name.
- **Cost.** In a cluster with agents, an imported flow that is measured less often than every 2 minutes is left out of impact and of new draws between its results.
- **Not tried.** To leave all recorded flows out of a live trial's census. The order would have to say which kind of trial asks, and orders are in the log. So a recording of the last 2 minutes still adds to a live impact.
