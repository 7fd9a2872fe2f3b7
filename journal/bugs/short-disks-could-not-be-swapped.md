# Disks that were all short could not be swapped

- **Found by** a tester (a model), on real processes. With three short voters, the first new disk waited for the history for good. The next `drain`, or the first `cluster replace`, never ended.
- **Cause.** A short node adds nothing, so its file was too old to be copied. Nor did it say that it was stuck, so the others waited for it.
- **Fix.** If no node has all, a short one gives its file as it stands, and then the additions that it has queued. What none has is a gap, once every voter has answered.
- **Test:** `TestDisksThatAreAllShortCanBeSwappedInTurn`.
- **Cost.** A gap is now accepted while a voter is short. That voter had nothing to fill it with, but for queued additions that follow a gap of its own.
