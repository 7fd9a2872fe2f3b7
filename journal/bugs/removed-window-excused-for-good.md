# A mistyped window, removed at once, excused past faults for good

- **Found by** a tester (a model), on real processes, in the [fix for windows added after the end](window-after-the-end-excused-nothing.md).
- **How it showed.** A window with yesterday's date was added and removed within a second. An ended fault's 1.74 unplanned minutes became 0, and stayed so.
- **Cause.** The history heard only of times that were added. An open verdict kept them in the same way.
- **Fix.** The log notes when each window was added. One that is removed within 10 minutes keeps only the time in which it was listed: a further version of each name that it held retracts its times.
- **Not chosen.** To retract on every removal needs no limit, but charges work whose window was added late and ended early.
- **Tests:** `TestALateWindowThatIsRemovedSoonIsRetracted` and `TestARetractedWindowExcusesOnlyTheTimeInWhichItWasListed`.
- **The tester's script** now gives 1.09 unplanned minutes both before and after.
- **Cost.** One more field in a stored window, and one in a version. A right window that is added late and removed within 10 minutes no longer excuses the time before it was added. A wrong one that is removed later still does, as it cannot be told from work that ended. A verdict that is open and has lost its name at the removal is not reached.
