# A slow link made a voter keep the whole log in memory

**Found by** a tester, on real processes: three voters and two workers at 2M results a second. One follower's connections to the workers dropped to 1 Mbit/s, and it grew from 158 to 1,812 MB in 150 s.

**Cause.** A checkpoint [holds the entries](checkpoint-ahead.md) that come while its shards are fetched, and kept all of them in memory. A fetch is given up only after 20 s with no byte.

**Fix** (`tier/checkpoint.go`). It keeps the first 64 MiB, and reads the rest back from the log as it is written. Rot there fails only that checkpoint, since the next starts after it.
Whoever loads a checkpoint holds its entries for the shards that it wants, so they need a bound too: it is given up once they pass 4 GiB and four times the snapshots fetched so far.
That also ends the fetch, and so does a restore of another node's checkpoint.

**Tests.** `TestACheckpointIsGivenUpOnlyIfTheLogFarOutrunsItsShards`, `TestASlowCheckpointReadsItsEntriesBackFromTheLog`. In the tester's script the slow voter now stays at 300 MB, with one peak of 376.

**Cost.** Entries past 64 MiB are read from disk once more. A node that fetches shards at under a quarter of the log's rate, for over 4 GiB of log, saves no checkpoint and trims nothing while that lasts.

**Rejected.** A plain cap on bytes or time. One low enough for memory would stop every checkpoint of a large, healthy cluster whose nodes are far apart.
