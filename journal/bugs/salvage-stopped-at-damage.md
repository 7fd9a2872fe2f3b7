# Salvage dropped the lists and retirements beyond damage

**Found by** a tester (model-run) on real processes.

**How it showed.** Two voters lost their disks, and the cluster was recovered. The third returned with 4 bad bytes in its log, between two do-not-probe lists.
It put the first list in force. The second was neither applied nor left as a file, and a site that it had retired was behind again.

**Cause.** Lists and retirements come from the state that the stray log builds, and the replay ended at the first damage. The scan that goes on past damage read only evidence and revocations.

**Fix.** The replay goes on with every entry that can be read beyond the damage, also in `.aside` files, in order and without those that a later term overrode.
The rules for lists and retirements are as before. A lost command can only shorten a list's descent, which leaves the list as a file.

**Tests.** `TestDamageInAStrayLogHidesNoLaterListOrRetirement`, `TestEntriesBeyondDamageComeInOrderWithoutThoseOverridden`, `TestALostCommandLetsNoOvertakenOneTakeEffect`.

**Cost.** A salvage reads the last segment and the `.aside` files once more, or twice if they hold such entries. A list whose own entry is damaged is still lost.
