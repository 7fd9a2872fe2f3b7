# Where routers hash alike, a bad branch back convicts a healthy one out

**Found by** runs on Linux routers that share one hash seed. About 1 run in 20 was false at 14f837d. The rate was not measured again.

**Cause.** Direction is shown by siblings: flows between the same two ends, which a bad way back should hit alike. If a flow and its reply hash alike, the branch out picks the branch back, so only the flows on one healthy branch suffer.
Hop replies are the second witness, and luck gives their 2.5 nats now and then.

**Fixed in part.** A [recording](direction-in-a-recording.md) with no second witness lists both directions. A name needs that witness too [if the siblings suffer](siblings-suffer-too.md), and [more of it to drop a direction](way-back-dropped-by-luck.md).

**Tried and failed.** Asking for 3.5 or 4.5 nats left two scripted faults in both directions for good.

**Expected to fail**, now and then: the marginal habits of `TestHabitsOnLinux`, and "a way back that fools siblings" in `TestKnownClaims`.

**Since then** it was fixed by [the fixed way back](../fixed-way-back.md).
