# A page resolved and fired every 30 s

**Found by** independent checks of the clients and of use in the field, both by models.

**How it showed.** A fault's network went A, B, A, as a wrong AS list was put right. The page for A then flapped for 5 minutes.

**Cause.** The first and third stage were two alerts to Hopscope and one to Alertmanager, so each repeat of the first one's end ended the third.

**Fix.** The outbox knows an alert as its receiver does: by labels for Alertmanager, and by key for a webhook. Of those that look alike it offers the one that fires, or else the last to end.
That replaced the webhook's own filter. The `symptom` label came from the latest version, and is now frozen like the rest.

**Tests.** `TestAFaultThatGoesBackToItsFirstNetworkKeepsFiring`, `TestAChangeOfSymptomLeavesNoPageFiring`. **Cost.** None known.
