# A list of 4,000,000 targets stopped the watermark

**Found by** the project, and kept as a known issue.

**How it showed.** The watermark stood for 18 s on one node with three cores.

**Cause.** Every shard parsed the list when it met its entry in the log, and the solver then hashed and sorted it.

**Fix.** A list of over 4 MiB ends in an empty part. Every node reads the list, and makes the solver's pool, once the text is in the log. The node that took the command sends the last part when it has done so itself.
The watermark was then at most 1.0 s old. No format changes, and what shards compute does not depend on whether they had read ahead.

**Test.** `TestALongListIsReadBeforeTheCopiesMeetIt`.

**Cost.** The command takes 15 s longer. Each node keeps the last such pool, at 32 bytes a target.

**Left.** A node that is slower than the one that took the command still stops for the difference. A do-not-probe list must hold at once, so it is not read ahead; beside 4,000,000 targets, a change to it holds the watermark for 5.5 s. The node still needs 3 GB.
