# A later fault erased what an incident had hurt

- **Found by** a tester (a model). A segment cleared, and 20 s later a fault on one that shares a link with it reopened the verdict. The first three sites left the list.
- **Cause.** Any new name within 150 s passed for the same fault placed better, even across a clear.
- **Fix.** After a clear, only a name whose links are all in the old one drops rows. After any other, no later name does.
- **Test:** `TestOnlyAPlaceWithinTheOldOneDropsRowsAfterAClear`.
- **Cost.** Such a list keeps the rows of a segment that is later cut down. The second fault still takes the first one's id.
