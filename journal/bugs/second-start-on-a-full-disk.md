# A second start on a full disk exited

Found by an independent check (model-run), which filled the disk again after the first start.

**Cause.** A start had to write a new segment, and the first had spent the reserve.

**Fix.** If giving up the reserve makes no room, the new segment waits for the first write, which is retried until there is room.

**Test.** `TestANodeStartsOnAFullDiskWithItsReserveSpent`.

**Cost.** Such a node runs, but serves only once it has had room to write. An empty or damaged directory still needs room to start.
