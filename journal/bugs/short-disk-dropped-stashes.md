# A flood cost a node its stashes, just when a replay would take longest

**Found by** `TestOutageAndOverload`, once, with seed 776083933.

**How it showed.** Every node was killed just after a flood. Reads were fresh 19.7 s after the restart, where 15 s is promised. No node resumed a stash.

**Cause.** A short disk dropped all stashes, and saved none. A disk is short when its last checkpoint is far behind, so the stashes went exactly when they were worth most.
Watching a node through the flood showed it: no stash for about 5 s, around the checkpoint that made room. They took under 1 MB each, of 370 MB free.

**That this caused the failure is likely, not proved.** The seed passed again on the old code, and so did a run with a smaller disk. The kill has to fall in those few seconds.

**Fix.** Stashes go only when the disk is nearly full, and none is saved that would make it so.
Dropping them only on a full disk was rejected: a large stash would fill it, go, and be saved again, and writes would be refused each time.

**Tests.** `TestAShortDiskKeepsItsStashesUntilItIsNearlyFull` and `TestAStashNeverFillsTheDisk`.

**Cost.** On a short disk, stashes take room that raw evidence could have had: at most the size of a checkpoint.
