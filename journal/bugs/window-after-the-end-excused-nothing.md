# A window that was added after its verdict had ended excused no minutes

- **Found by** reading, as what the [fix for late windows](late-window-was-not-planned.md) left.
- **Cause.** Only an open verdict enters a window, and the report learnt of a window from that change alone.
- **Fix.** A new window is tried on the last name of each ended spell among the changes. If it holds that, the spell's last version goes to the history again, with the window's times. It makes no change and no alert.
- **Tests:** `TestANewWindowTellsTheHistoryOfEndedVerdictsThatItHolds` and `TestAWindowThatIsAddedAfterTheEndExcusesTheMinutesSinceItsStart`.
- **On real processes,** 0.45 unplanned minutes stayed so before, and now become 0.
- **Cost.** One more stored version for each such spell. Verdicts before the last 10,000 changes are not reached, and a window that has itself ended is still refused. It also let [a mistyped window excuse for good](removed-window-excused-for-good.md).
