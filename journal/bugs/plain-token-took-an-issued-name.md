# A plain token took the name of an agent with an issued credential

**Found by** an outside tester, at 7273763c.

**How it showed.** An agent enrolled, was revoked, and went on with an issued credential. While it was stopped for 13 s, a host with another site's token took its name.

**Cause.** `--take-over` was asked for only if the name had never been enrolled.

**Fix.** The log notes whether an agent's last batch came with its enrolled key. Comparing times would have missed an agent that changed credentials before its revocation.

**Test.** `TestANameThatWasOnceEnrolledIsKeptForAnIssuedCredential`.

**Cost.** Two look-ups in maps for each batch. An agent is covered from its first batch after the upgrade.
