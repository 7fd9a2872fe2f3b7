# A plan could come from an abandoned history

**Found by** a model's reading of the code, and listed as a known issue. It was not shown on real processes.

**How it showed.** After an accepted loss, a worker that still runs the old history gives its plans to a node that asks, and with them an old do-not-probe list. Look-ups and the atlas had the same gap.

**Cause.** Only snapshots were checked, by waiting for their entry. An acknowledgement cannot wait.

**Fix.** A request and its answer each name the sender's last entry and the checksum of its state there. The node that is further on compares, so neither waits.

**Test.** `TestAPlanIsTakenOnlyFromThisNodesHistory`.

**Cost.** One header. A node that has just restored a checkpoint refuses those that have yet to reach it, and they ask the twin.
