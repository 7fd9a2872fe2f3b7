# Writing the history with less work

**Problem.** At full size the five nodes' files took 0.97 cores in a window of 20 s, and 0.5 GB of heap. All nodes write at the same moments, each on a whole core.

Half of it was sorting, and half of that was needless. One late row made a second slot, and the periods of ten minutes and of an hour then sorted all their rows again. `BenchmarkKestrel` has no late rows, which is why it [had flattered the file](series-beyond-the-log.md#measured).

| three minutes of `BenchmarkKestrel`, in `store.add`, CPU-s | in all | gathering |
| --- | --- | --- |
| 636a9491 | 14.7 | 8.9 |
| Rows stay in their blocks; marks of 24 bytes are sorted by radix; cells are read with fewer calls | 7.9 | 4.4 |
| The same, touching 1,024 rows before reading them | 5.8 | 2.7 |

These are single runs on a busy machine. Part of the first step is luck: the kernel's share of the commits fell from 3.4 to 0.5 s, with the same bytes.

**Wrong guesses.** That the sort would remain the largest part. It fell from 3.1 to 0.7 s, and then the misses of the cache in reading sorted rows took 2.1 s.
And that a late slot's few rows are cheaper to write apart. A few thousand fall in most of a period's chunks, so sorted runs are joined first.

A write of over 1 MiB works for 2 ms and sleeps for 8, unless a reader or a checkpoint waits. The longest rest follows it, since each such write touches nearly every page of three periods.
The scrub took a period a second whatever its size, and now takes 4 MiB.

On three nodes with 240 agents the files went from 20.9 to 9.4 CPU-s in 120 s. At full size they took 0.12 and 0.39 cores in two windows of 25 s, and the scrub 0.04.

**Left.** Over half is now the rewriting of chunks. The shards' own sums take 0.5 cores and 1 GB of the cluster's 10.6 GB of heap, so history as a whole is still over its budget of 0.4.
