# A slow clock backdates a revoked admin's revocation

**Open.** Found by reading the code. Salvage ignores a revocation whose author the cluster had revoked first, and goes by the two histories' times.
It allows for a node's slow clock by its present offset. If the clock is put right before the salvage, the revocation passes for an earlier one, and applies.

**Why it is not fixed.** Neither log then shows that the clock was wrong. Ignoring every revocation by a revoked author would drop the honest earlier ones, and leave leaked credentials valid.
As it is, a sound credential is refused and must be issued again.

**Test.** `TestASlowClockThatWasPutRightDoesNotBackdateAStrayRevocation` is an expected failure.
