# History that one node had let go passed for whole

- **Found by** a tester (a model), from reading. The manual's cure for a short disk is a shorter `--keep-history`. With the usual one again, that node served what was left as all there was. A new disk could copy from it, and so swapping the others' disks in turn lost the rest for good.
- **Cause.** A file did not record how far it had expired.
- **Fix.** It does, and a copy takes that over. A node copies first from one that has all that it is to keep, or else from the one with most. If its file is too short for its keep, it asks the others, and refuses reads of history until each voter has said that it has no more.
- **Tests:** `TestANodeThatKeepsMoreAgainAnswersOnlyOnceItHasTheRest`, `TestDisksThatAreSwappedBesideANodeThatKeepsLessLoseNothing`, `TestNodesThatHaveAllKeptLessAnswerWithWhatIsLeft`.
- **Cost.** After its keep is raised, a node serves no history at a start until every voter has answered once. That lasts until the file covers the new keep.
- **Left.** `drain` lets the last node with a longer keep go, since a rolling restart to a shorter one needs that.

## The fix forgot its answer at a restart

A tester raised the keep on five voters, stopped one, and restarted another. That node refused history until the first came back, since it knew only in memory that no voter had more. The file now keeps that: `TestANodeRemembersThatNoVoterHadKeptMore`.
