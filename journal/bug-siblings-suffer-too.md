# A way back got a link named, though the siblings suffered too

**Found by** a sweep with no noise.

**How it showed.** `lab sweep --noiseless --family chain --seed 9133 --only link:l69:r0` breaks a link that replies cross. A healthy segment on the way out was named.

**Cause.** The flows beside the suspect plainly suffered, but those across it suffered more, since more of their replies took the bad way. That difference alone passed the test of direction.

**Fix.** If the siblings plainly suffer, a name takes 2 nats from one-way counts or hop replies too.

**Test.** A replay in `TestMendedClaims`.

**Cost.** A fault whose siblings meet another one is named later, or not at all.

**What did not work.** Where routers hash a flow and its reply alike, 2.5 nats of hop replies pick the direction, and luck gives that now and then. Asking for 3.5 or 4.5 left two scripted faults in both directions for good:
once a trial has moved to the link, routers that answer from one address leave it no pairs. We took it back, and `TestKnownClaims` replays a case in which siblings have been fooled.
