# A revoked agent came back after a restore, under a new id

**Found by** an outside tester, at 7273763c.

**How it showed.** An agent enrolled after the backup, and was revoked. After the restore it enrolled again by itself. To revoke its id again exited 0, and stopped nothing.

**Cause.** An agent that the log did not know got the id of its next key, and nothing recorded the one that it had had.

**Fix.** With a [voucher](../vouchers.md) it keeps its id. Without one, the log notes the id that it says it had, and a revocation of that revokes both.
An agent that has been told of its revocation saves that, and offers neither voucher nor token. `revoke --enrolled` also revokes an id that stands for all of a token's agents, for those that the log has forgotten.
The manual saves revocations with the lists, and puts them back before the audit.

To revoke an id that the cluster does not know is still no error. No node hears of an issued credential until it is used, and a forgotten agent's id must be revocable before it returns.

**Tests.** `TestWhoComesBackAfterARestore`, `TestRevokingAnIdStopsAnAgentThatHasEnrolledAgain`, `TestAnAgentThatWasToldOfItsRevocationStaysOutOfARestoredCluster`.

**Cost.** A revocation looks at each holder once.

**What is left.** A restored log cannot know what was banned or revoked later. Between `recover` and putting those back, only a closed port keeps agents out, as the manual says.
