# A history that had filled its disk never made room

**Found by** a tester (a model), on real processes.

**How it showed.** With the disk short, no past was served, even after a restart with a shorter `--keep-history`.

**Cause.** Only additions drove expiry, and a short disk takes none. Nor does bbolt give room back.

**Fix.** A short node expires once a minute, by the file's own stamp. If a quarter of the file is then free, and the disk holds the rest twice, it is replaced by a compact copy.

**Test.** `TestKeepingLessMakesRoomOnAShortDisk`.

**Cost.** The copy, for a moment.

**Not chosen.** Dropping history that the operator asked to keep. It cannot be made again.

**Left.** Reads were refused until there was room, which is [fixed](short-disk-served-no-past.md). The tester's own case still shows: all of its history was added in the last minute, so none expires.
