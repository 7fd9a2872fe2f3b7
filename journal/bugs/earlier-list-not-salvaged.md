# A list that an earlier release saved was not salvaged

**Found by** a tester who upgraded, ran `recover`, and brought back the voter with the newest do-not-probe list.

**How it showed.** The list was left in the stray folder. The log said that the stray log never had the cluster's list, which was false.

**Cause.** Descent is recorded by commands, which earlier releases lack. Their lists were known only by content.

**Fix.** Those releases kept the ids of their last 16 uploads, in checkpoints too. That record is now frozen at the upgrade, and shows which history had all of the other's lists.
Where nothing shows descent, the log says just that.

**Rejected.** Building a lineage while old entries replay. Nodes start from checkpoints at different places, so their states would differ.

**Test.** `TestListsOfAnEarlierReleaseAreJudgedByDescent`.

**Left.** With 16 or more uploads between the two, the list is still left to the operator.
