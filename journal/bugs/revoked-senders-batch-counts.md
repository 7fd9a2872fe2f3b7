# A revoked sender's batch was counted

Found by an independent check (model-run). A request's head reached a follower, its disk hung, the credential was revoked, and the body came 10 s later. The sender got 503, but its 102 results were counted.

**Cause.** Only the receiving node checked the credential, against a state that had stopped.

**Fix.** A batch or chunk is logged with its sender, as a command is, and the state refuses it if the revocation is earlier in the log.
Salvage drops the sender, so that what another history acknowledged still counts. It leaves out what that history refused. Released entries name no sender, and apply as before.

**Tests.** `TestEvidenceCountsOnlyIfItIsLoggedBeforeItsSendersRevocation`, `TestSalvageKeepsWhatARevokedSenderHadSavedAndNoMore`.

**Cost.** With credentials, each batch takes about 30 more bytes of log, and one more copy in memory.
