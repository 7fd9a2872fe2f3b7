# Saving the lists in an outage emptied the last copy

**Found by** an outside tester, at 7273763c.

**How it showed.** The manual's loop left empty files and exited 0. Putting them back lifted all 40 bans.

**Cause.** The shell truncates a file before the read, and a loop has its last command's status. The page's test ran the blocks under `sh -e`, which readers do not.

**Fix.** The page saves into a folder, stops at the first error, and only then replaces the files. It keeps each one that it replaces, since an empty cluster answers with empty lists.
Checksums take the place of the guard on shrinking, which putting back has to lift. `tar` overwrote the last archive in the same way, and no longer does.

**Tests.** `TestTheManualNeverLosesTheLastSavedBans`, and `TestTheManualsBackupRestoresACluster`, which now uses a plain shell and has a worker.

**Cost.** Old copies pile up until they are deleted. The blocks need GNU `mv` and `xargs`.
