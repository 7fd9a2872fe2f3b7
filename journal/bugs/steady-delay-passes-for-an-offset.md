# A steady delay on the way to the cluster passes for a slow clock

This bug is open, and cannot be fixed in the cluster.

**Found by** [the project's own records](../proving-age.md).

**How it shows.** A sender gives no `Hopscope-Not-Before`, and each of its requests takes 75 s. Its evidence is dated 75 s too late, and so looks fresh.

**Cause.** Such a sender's offset is taken from its quickest requests. It sends the same bytes, arriving at the same times, as one whose clock is 75 s slow.

**Rejected.** Doubting both would leave every agent of c4e8eda with a slow clock without verdicts. A challenge, such as a redirect, would break senders that follow the manual.

**Who is hit.** Agents of c4e8eda, and other programs that leave the header out. Agents of 14f837d and later send it.

**Expected to fail.** `TestASteadyDelayIsNoClockOffset`.
