# A restore's audit failed with workers

**Found by** an outside tester, at 7273763c.

**How it showed.** The manual audited before it started the workers, and `audit` exited 1 on a sound restore.

**Cause.** `audit` visits every member, and the page's test had no worker.

**Fix.** `audit` names a worker that is down, and leaves it out: it holds nothing that the voters lack. The page audits last, and covers changes of voters.

**Test.** `TestTheManualsBackupRestoresACluster`.

**Cost.** `audit` no longer fails for a worker that is down.
