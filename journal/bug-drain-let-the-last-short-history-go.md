# With all disks short, `drain` let the last holder of the history go

- **Found by** a tester (a model), on real processes. A rolling restart lost the 110 s that the nodes had queued, and a rolling wipe lost all of the history.
- **Cause.** Only a whole node was held back. A short one counted as holding nothing, though its file and its queue can fill a new disk.
- **Fix.** A short node says how far its file and queue reach. It is let go only if a voter that stays reaches as far, or is whole.
- **Test:** `TestTheLastShortVoterThatHoldsTheHistoryIsNotLetGo`.
- **Cost.** That voter cannot be drained, removed or replaced until another has room. A stop with no drain still loses its queue.
