# An idle node never copied its damaged history again

**Found by** a tester (a model), on real processes.

**Cause.** A file counted as stuck only if an addition was waiting. With no results arriving, the new, empty file had none.

**Fix.** It is stuck whenever the log is past it with nothing queued to lead there.

**Test.** `TestAnIdleNodeCopiesABrokenFileAgain`. No cost was seen.
