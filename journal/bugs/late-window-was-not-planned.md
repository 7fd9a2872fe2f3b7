# A provider's report charged planned work if its window was added late

**Found by** a tester.

**How it showed.** Harm lasted from 40 to 110 s. At 100 s a window was added that began at 20 s. The report gave 1.01 of 1.17 minutes as unplanned.

**Cause.** The report went by when a version got the window's id. Windows are dropped once they end, so it could not look up the start.

**Fix.** The change that enters a window keeps the window's start. The report excuses earlier versions that share a link with it, from then. A first try wanted the same name, and still charged the 11 s before the name had narrowed.

**Test.** `TestAWindowThatIsAddedLateExcusesTheMinutesSinceItsStart`, and the tester's script.

**Cost.** One more field in a verdict's changes. A window that is added after its verdict has ended needed [another fix](window-after-the-end-excused-nothing.md).
