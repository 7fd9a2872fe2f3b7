# A disk with no inodes left was not shown as full

**Found by** a tester (model-run) on real processes.

**How it showed.** A voter's log failed for lack of space and stood still. `cluster list` gave no cause, and `hopscope_disk_full` was 0.

**Cause.** Only free bytes made a disk full.

**Fix.** It is also full for as long as it refuses a write of the log for lack of space.

**Test.** `TestADiskWithFreeBytesIsFullWhileItRefusesWrites`.
