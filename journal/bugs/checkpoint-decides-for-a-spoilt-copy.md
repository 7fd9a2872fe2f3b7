# A checkpoint decided a dispute for the spoilt copy

**Found by** `TestAnswersAreDisputedWhileCopiesDiffer`, which failed once on a crowded machine.

**How it showed.** The sound copy dissented and a replay was made, but the spoilt copy was never overruled. The link's totals stayed wrong on both nodes.

**Cause.** The replay began at the node's newest checkpoint. A checkpoint takes each shard from whichever host gives it, and a copy that dissents gives none.
So one saved after the spoiling held the spoilt twin. A replay from it agreed with the log, and replaced the only sound copy.

**Fix.** The replay must start before the spoiling.

- It starts at the checkpoint before the newest. The newest is used only if that gives no decision in 30 s.
- A node saves no checkpoint while one of its copies dissents.
- Only one checkpoint may get ahead of a node's running copy. The next waits for the copy.

**Tests.** `TestCheckpointsDuringADisputeDoNotDecideIt` and `TestACheckpointOfASpoiltCopyDoesNotDecideForIt`. Without the fix, each has the sound copy replaced.

**Wrong guess.** That the copy was stopped or loaded again during the replay. The log shows neither.

**Cost.** A dispute's replay covers one more interval between checkpoints, and takes up to 30 s longer. A node whose copy trails saves checkpoints later.

**Left.** A disk that is short of room gets its checkpoint regardless. Damage that shows in no output for two checkpoints may be in both.
