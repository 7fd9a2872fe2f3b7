# `recover` said that it had failed after it had accepted the loss

**Found by** an outside tester, at b632c0dd.

**How it showed.** With a removed worker among the servers, it exited 1 and advised `--force-alone`, while the voters served a new history.

**Cause.** Any listed node that answered and could not join failed the whole command.

**Fix.** A node now says whether it was serving already. The command exits 0 if any node resumed, and names those that did not. If some were serving and none resumed, it says that nothing changed, without that advice.

**Test.** `TestRecoverFailsOnlyIfItAcceptedNoLoss`.

**Cost.** None.
