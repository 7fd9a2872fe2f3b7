# Expired credentials were obeyed where no clock had judged them

**Found by** an outside tester, at b632c0dd. The last two were leads from reading, which the tests reproduce.

**How it showed.** An expired admin ran `recover --accept-loss`, and acknowledged results were lost. A command with one `--server` gave its token to an expired node. A lone node served metrics and profiles to expired tokens. A waiting `cluster add` outlived its credential.

**Cause.** Expiry goes by the voters' clocks, and where those were unknown, everything passed.

**Fix.** `recover` first waits for a majority's clocks, which it needs anyway. Until they are known, any other call needs both the node's clock and its log's last cut to clear it. A command under way ends at an expiry as at a revocation. A client with no witness goes by its own clock, on every answer.

**Test.** `TestOnlyACredentialThatTheVotersClearRecoversACluster`, `TestACommandThatWaitsEndsAsItsCredentialExpires`, `TestAClientWithOneServerShunsAnExpiredNode`.

**Cost.** A lone node whose clock is past a credential's expiry refuses it until a majority is up. If two survivors' clocks lie either side of the expiry, `recover` needs the clock set, or the secret.

**A first try failed.** It waited for the voters' median. Two clocks that disagree have none without a quorum, so a good credential could never recover that cluster. The clocks that are heard now vote on the credential itself.
