# A link behind a dead one read as watched

**Found by** an independent check of the clients' record.

**How it showed.** 80 s after the only way to a link died, a read about it was 200 and empty.

**Cause.** A link was watched if a probe was *sent* on a flow whose path has it.

**Fix.** It is watched by probes that got through: a reply, or an arrival at another agent. Loose flows watch nothing.

**Test.** `TestWhatNoProbeReachesIsNotWatched`.

**Cost.** A link *before* the dead one is stale too if all its flows die further on. That is right, since loss on it could not be seen.
