# A do-not-probe list that met a full disk was never saved

**Found by** two independent checks, of the clients and of the operator's tools.

**How it showed.** An agent's disk was full for 8 s while the list was set. A minute later it restarted with the cluster away, and sent 6 to 34 packets to a forbidden address among its own `--targets`.

**Cause.** The agent saved the list only when an assignment came, and an assignment comes only when something changes.

**Fix.** It tries again each second until the list is on disk, and deletes a half-written copy, since the spool needs the room.

**What is left.** An agent that restarts while its disk is still full and the cluster is away has only the list before. It has nowhere to note that there is a newer one.

**Cost.** A failed write each second while the disk is full.

**Test.** `TestAListThatCouldNotBeSavedIsSavedOnceItCanBe`.
