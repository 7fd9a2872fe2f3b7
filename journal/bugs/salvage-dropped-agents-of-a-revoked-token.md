# Salvage dropped agents whose token was revoked later

**Found by** an outside tester, at 7273763c.

**How it showed.** A voter returned after an accepted loss, with a fleet's enrolments and then their token's revocation. No agent was handed over, and all were refused for good.

**Cause.** Salvage applied all revocations first, and then refused each enrolment with a revoked token.

**Fix.** The revocations of that log's tokens follow its enrolments. Others still come first, since they free names.

**Test.** `TestSalvageKeepsAgentsWhoseTokenWasRevokedLater`.

**Cost.** Such a token stays good for one more commit for each 256 agents.
