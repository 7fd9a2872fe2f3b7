# `audit` failed on a sound node

**Found by** a model's check of the clients' record: "cannot read the log: context canceled".

**Cause.** Each line of progress set a deadline of 15 s on the connection, which ended the request if the next line took longer.

**Fix.** The deadline is lifted between lines. The replay also waits until the ledger has applied its last entry, where it could stop short.

**Test.** `TestNoDeadlineRunsWhileAnAuditWorks`. **Cost.** None.
