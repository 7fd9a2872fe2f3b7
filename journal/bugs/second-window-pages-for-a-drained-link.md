# A drained link paged when its first window ended, inside a second

- **Found by** a tester (a model), on real processes.
- **Cause.** A lapsed name was kept only by the window that had held it.
- **Fix.** A verdict that keeps its place is judged by that place, for every window. A refuted one is not.
- **Test:** `TestADrainedPlaceIsHeldByALaterWindow`.
