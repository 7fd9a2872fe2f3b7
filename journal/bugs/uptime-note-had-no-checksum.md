# The note of the time had no checksum

**Found by** a review (model-run) against the promise that every stored byte has one.

**Cause.** `UPTIME` was plain JSON, so one changed digit was believed, and could decide a tie of clocks at the next start.

**Fix.** It is a JSON frame, like `LEAPS`. An unsound one is ignored, as a missing one is. No release has written the file.

**Test.** `TestADamagedNoteOfTheTimeIsIgnored`.
