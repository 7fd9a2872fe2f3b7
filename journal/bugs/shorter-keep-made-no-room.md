# A shorter `--keep-history` made no room on a disk that the history had filled

- **Found by** a tester (a model), on real processes. A file of 127 MB on a disk of 150 stayed that large, so the node never kept history again.
- **Cause.** bbolt gives no room back, and a smaller copy was made only if it fitted twice. It seldom does on a short disk.
- **Fix.** Otherwise the free pages become holes in the file, which needs no room. A node that keeps less than another also copies only what it keeps, where it used to take all.
- **Tests:** `TestKeepingLessMakesRoomWhereNoCopyFits`, `TestANodeThatKeepsLessCopiesNoMoreThanThat`.
- **Cost.** `ls` shows the old length, and `du` the room. Holes need Linux and a file system that has them; elsewhere the log says why there is no room.
- **Left.** Age is counted from the file's last addition, so that a clock's leap drops nothing. A file whose contents are all within the new keep of that time does not shrink, however long it has been short. The tester's script passed 3 runs of 5 with the fix. In the failure that was examined, the disk had turned short with only a minute of history.
