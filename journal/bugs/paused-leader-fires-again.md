# A paused leader posted `firing` after `resolved`

**Found by** an independent check of the clients, by a model.

**How it showed.** The leader was paused while it waited to retry a webhook. On resuming it posted a fault that its successor had ended, and nobody ended it again.

**Cause.** A retry used an offer made before the wait, and a node that no longer led said nothing more.

**Fix.** Each receiver makes its own linearizable read before every post, and drops one that took over 5 s. A pause can still fall between the read and the post, and a webhook has no fence.
So a post is settled only when a later read finds it still true. Until then its sender sees the alert through, leading or not. After an election a node trusts nothing that it told a webhook before.

**Tests.** `TestAPausedLeaderTakesBackItsLatePost`, `TestAReadThatSpannedAPauseIsNotPosted`, `TestALeaderThatReturnsTrustsNothingThatItSaidBefore`.

**Cost.** A read for each receiver in place of one for all. **Left:** a node that dies between its late post and the correction leaves that post standing until the next election or its `expires_at`.
