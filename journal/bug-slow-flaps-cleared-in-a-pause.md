# Flaps of 3 s in every 15 are cleared in a pause

This bug is open.

**Found by** an independent tester, in virtual time.

**How it showed.** A link is down 3 s in every 15. Its `undetermined` verdict opened at 60 s and was `cleared` at 83 s, between two outages.

**What is known.** It shows on 1 seed of 16. The cause has not been traced, and no fix has been tried for this case. See [the earlier work on pauses](bug-pause-taken-for-a-repair.md).

**Expected to fail.** `TestKnownFlapsOf3SecondsIn15AreClearedInAPause`.
