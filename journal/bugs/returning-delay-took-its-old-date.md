# A delay that came back took the date of its last spell, and got no verdict

**Found by** a written case, left open by [an earlier fix](close-of-a-delay-hid-the-next.md).

**How it showed.** A link gained 150 ms as another was drained, was repaired, and gained it again 50 s later. Every probe across it was late, and no verdict opened for over a minute.

**Cause.** A delay's date is loose, so a trial's harm took the date of any earlier harm at its place, even that of a cleared verdict. It took its mark of having begun with a reroute too.
A delay that began with a reroute over 100 s ago, with nothing to show its way out, is taken for a longer way and is no news.

**Fix** (`dropRejudged` in `solve/unplaced.go`). A delay that began after an ended verdict's witnesses last suffered inherits nothing from it.

**Test.** `TestADelayThatReturnsAfterARerouteHasItsVerdictAgain`. It had no verdict for a minute on 3 seeds of 20, and now has one within 30 s on all 20.

**Cost.** None was seen.
