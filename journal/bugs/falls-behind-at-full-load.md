# The cluster falls behind at Kestrel load

This bug is open. It has no test, as it takes several machines. On one machine, [a minute at that rate](link-counts-unproved-at-full-load.md) from lighter agents kept every promised time.

**Found by** [runs over several machines](../kestrel-runs.md#with-one-solver).

| how it showed | what is known |
| --- | --- |
| Five 8-core nodes took 1.5M of the 2M results/s with no fault open. Five 4-core ones fell 18 s behind once faults opened. | The nodes use about five times the CPU of the goal. The solver is one shard, and sets the watermark's age. |
| Two followers trailed the log by up to 39 s, with idle cores. | Not diagnosed. The leader's tunnel carried 114 MB/s, which is the first suspect. 1d6e28f may have mended it, and was never run there. |
| The largest node reached 10 GiB. | A heap over 1 GiB may double before it is collected. |
| Agents' backlogs waited until the load stopped. | They are throttled while the solver is over 6 s behind. They stay in the spools meanwhile. |

**Related.** A follower that was catching up [spent its link on checkpoints](slow-link-spent-on-checkpoints.md), and copying the state [held up Raft](checkpoint-held-up-raft.md). A stream also [encoded its whole backlog at once](backlog-encoded-at-once.md). All three are mended. None is known to be the cause here.
