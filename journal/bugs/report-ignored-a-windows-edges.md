# A report took a window's edges from when its verdict changed

- **Found by** a tester (a model), on real processes.
- **How it showed.** `unplanned_minutes` was off if a window began or ended while the cluster was down, or if one with an earlier start was added to one that held the verdict already.
- **Cause.** The history knew only that a version lay in some window, and one window's start. Every other edge was the watermark of the next version.
- **Fix.** Each version of a name holds the times of all windows that hold it, and a change to the windows stores another version. The report cuts those times out. `planned` replaces `planned_from`, which no release had.
- **Tests:** `TestAReportGoesByAWindowsOwnEdges` and `TestTheHistoryHearsOfAnOpenNamesWindowsBeforeTheirTime`. Two tests that read `planned_from` now ask the same of `planned`.
- **The tester's script** gave 2.99 and 0.5 minutes where 1.65 and 2.02 were right, and now gives 1.65 and 2.03.
- **Cost.** One more stored version for each open name whose windows change. A name that is held only as another's `counterpart` learns of the window only while that is in force.
