# A salvage can fill a small disk (open)

**Found by** a tester (model-run) on real processes.

**How it shows.** A stray log takes 60% of a node's disk, and keeps that room while its entries are logged again. On disks of 12 and 16 MB the node fills up before its first checkpoint, and stays full until room is made.
On 60 and 240 MB it stood for 45 s. On 1,200 MB it passed.

**Causes.** Free space is measured four times a second, and a salvage writes more than a small disk's reserve in that time. Until a node has a checkpoint, it does not know how much room to keep for one.
And a node that takes no entries first asks the others for snapshots, from entries that it cannot reach.

**Tried, and undone.** Measuring free space as the log is written, with a full node packing its own copies first. 24 and 60 MB then passed with no stall (one run each, both changes together).
At 12 and 16 MB, 280 and 496 KiB stayed free instead of none, and the first checkpoint still did not fit.
