# `audit` did not say which file had rotted

**Found by** CI, in `TestEveryQuickFault`.

**How it showed.** The test flipped a bit in a node's `HISTORY`. `audit` found and repaired it, but named no file, so the checker took it for damage of the node's own making.

**Cause.** The new check of that file left out its path, which every other report of damage has.

**Fix.** It gives the path. A file that is broken as a whole, and is then copied again, now also counts as repaired.

**Test.** `TestEveryQuickFault`, when it happens to flip such a bit. There is no direct test.

**Cost.** None.
