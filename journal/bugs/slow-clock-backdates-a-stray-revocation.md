# A slow clock backdated a revoked admin's revocation

**Found by** reading the code.

**How it showed.** Salvage ignores a revocation whose author the cluster had revoked first. One that was given to a node with a slow clock passed for an earlier one, if the clock was put right before the salvage.
A fast clock did the reverse, and worse: an honest revocation was dropped, and a leaked credential stayed valid.

**Cause.** The two histories' times were compared, and neither log shows that a clock was wrong.

**Fix.** A revocation also carries the boot id and uptime of the machine that took it. On that boot, salvage knows its true age, whatever the clock has said.

**Rejected.** Ignoring every revocation by a revoked author would drop the honest earlier ones. The client's clock is the revoked admin's to set.

**Tests.** `TestASlowClockThatWasPutRightDoesNotBackdateAStrayRevocation` and `TestAFastClockDoesNotPostdateAStrayRevocation` fail without it.
`TestRevocationsThatOneMachineTookGoByItsUptime` has the cluster's own clock wrong.

**Cost.** About 70 bytes in each revocation.

**Left.** If that machine has restarted, or another voter of the stray history salvages first, only the times are left. A sound credential is then refused, and must be issued again:
`TestKnownASlowClockThatARebootPutRightBackdatesAStrayRevocation`. A fast clock can then still drop an honest revocation, with a warning in the log.

**What the fix costs.** An independent check ran every voter 10 minutes slow, and put the clocks right between the cluster's revocation of an admin and the salvage. That admin's earlier, honest revocation was dated on the new time and the cluster's on the old, so it was dropped, with a line in the log. The fix stays: this takes a majority of wrong clocks, and the old bug took only the revoked admin's own.
