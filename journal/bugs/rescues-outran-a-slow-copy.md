# Rescues could move a stuck shard for ever

- **Found by** reading, and shown by a test of the placement rules alone. It was not seen on real processes.
- **How it showed.** With five nodes, two wedged hosts and a copy that takes 50 s to load, the shard had 16 moves in 260 s and no copy finished.
- **Cause.** A stuck shard got a new host every 15 s, and each ended an earlier one's loading.
- **Fix.** Once two such moves have not helped, each further one waits twice as long, up to 16 times.
- **Test:** `TestRescuesLetACopyThatLoadsSlowlyFinish`.
- **Cost.** If the first two new hosts are wedged too, the next comes 15 s later than before, and so on.
