# A voter that began empty did not wait for one that was added again

**Found by** [the search of changes of voters](restart-waits-for-a-removed-voter.md).

**Cause.** A start on an empty disk recorded membership version 0, so every removal seemed to have come after it.

**Fix.** As it catches up in a cluster that has former voters, it records that version in a new segment's header.

**Tests.** `TestAVoterThatIsAddedAgainGuardsAgainstOldDisks` is now an ordinary test, and `TestTurnover` no longer leaves the case out.

**Cost.** One more segment. A voter that is added and removed while the node catches up must not be left in its `--peers`.

## No fix is possible for nodes that have not restarted since the removal

Take A, B and C, and remove C. Copy the disks of A and B. In one story both then lose power, and start with C still in `--peers`: they must serve.
In the other, C is added again, and later A and B start from the copies while C is silent. Disks, flags and messages are the same, so this is the limit of a rolled-back majority in the manual.
To refuse the `add` until they have restarted would not help, since the copies are older than that restart.

A second reader (a model) checked this argument, and agrees.
