# A running node's `--asn-file` undid a later list

**Found by** an outside tester, at b632c0dd.

**How it showed.** A node that was waiting to be added, or was paused through a recovery, put its file over a list that an operator had set meanwhile.

**Cause.** It took the moment at which it caught up for its start. A stray node that reopened also counted as started anew.

**Fix.** The state keeps the cluster time of each subject's last command. The node works out its own start from how long its process has run, and gives way to anything later.

**Test.** `TestANodesASFileReplacesOnlyAListFromBeforeItsStart`.

**Cost.** A time for each subject in the checkpoint, and in the confirmation of each command.

**Not chosen.** The count of commands on the node's own disk needs no clock. But then a new or wiped node's file would never replace a list, which the manual says it does.
