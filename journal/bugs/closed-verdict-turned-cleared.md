# A confirmed close turned into `cleared`

**Found by** an outside tester, at b632c0dd.

**How it showed.** A verdict was closed while the solver lagged. The solver's answer for an earlier cut, in which it had cleared, replaced it, and the note was lost.

**Cause.** A closing was kept only against a version that was still open.

**Fix.** It is kept against any version that lacks it.

**Test.** `TestARepairThatWasOnItsWayDoesNotUndoAClose`.

**Cost.** None. Entries of earlier releases keep their rule, so that nodes which replay them agree.
