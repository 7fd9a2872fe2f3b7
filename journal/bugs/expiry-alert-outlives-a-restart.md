# A restarted node never ended its warning of expiry

**Found by** an outside tester, as a lead. It was reproduced in the tracker, not on real processes.

**How it showed.** A node's credential is renewed by a restart, after which no end of `HopscopeCredentialExpiring` was sent.

**Cause.** Only the run that raised it knew of it. Alertmanager lets it lapse, but a webhook is never told.

**Fix.** Two minutes after a node can first judge credentials, it sends an end if none is near expiry, as it does for its other conditions. The wait lets holders call again, so that a restart does not end a true warning.

**Test.** `TestARestartedNodeEndsItsWarningOfExpiry`.

**Cost.** One more resolved alert after each start of a node that has credentials.
