# A running node exited while it set its log aside

**Found by** the tester who checks clients' records, after `cluster recover --accept-loss`.

**How it showed.** A worker logged that it had set its log aside, and exited with "stat partial-1048582.tmp: no such file or directory". It handed nothing over until it was restarted.

**Cause.** A checkpoint that was still arriving outlived the closed store, and removed its temporary file while the next store listed the directory.
Had it finished, it would have put a checkpoint of the old history into the new directory. That was found by reading, and the test shows it.

**Fix.** A closed store gives no file its name. Opening passes over a vanished file that is no part of the log.

**Tests.** `TestACheckpointThatOutlastsItsStoreIsNotLeftToTheNext` and `TestOpeningOutlivesATemporaryFileThatGoesMeanwhile`.

**Cost.** One lock for each rename.
