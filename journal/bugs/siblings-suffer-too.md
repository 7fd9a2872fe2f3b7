# A way back got a link named, though the siblings suffered too

**Found by** a sweep with no noise.

**How it showed.** `lab sweep --noiseless --family chain --seed 9133 --only link:l69:r0` breaks a link that replies cross. A healthy segment on the way out was named.

**Cause.** The flows beside the suspect plainly suffered, but those across it suffered more, since more of their replies took the bad way. That difference alone passed the test of direction.

**Fix.** If the siblings plainly suffer, a name takes 2 nats from one-way counts or hop replies too.

**Test.** A replay in `TestMendedClaims`.

**Cost.** A fault whose siblings meet another one is named later, or not at all.

**What did not work.** Where routers hash a flow and its reply alike, 2.5 nats of hop replies pick the direction, and luck gives that now and then. Asking for 3.5 or 4.5 left two scripted faults in both directions for good:
once a trial has moved to the link, routers that answer from one address leave it no pairs. We took it back, and `TestKnownClaims` replays a case in which siblings have been fooled.

## The controls went unprobed

On one seed the name still stood 80 s after its repair. The segment listed a link whose other direction had the later fault, so a rival inside it always fitted.
The test of the siblings asks for 14 nats, and stayed between 0 and 6: a trial that only watches its name probes the sufferers, and left the controls to steady probes.
My first guess, that a listed link through a hole was the false blame, was wrong. The scorer only shows that beside the name.

The script is "a repair is not hidden by a later fault on the same flows", with its repair at 90 s. Of 60 fresh seeds from 100, 53 name the first fault.

| controls are probed | false blames | still named at 125 s |
| --- | --- | --- |
| never | 1 | 7 |
| once they seem to suffer, and the way out has no proof left (chosen) | 0 | 3 |
| always, for a segment | 0 | 7 |

That is weak evidence. On seeds 1 to 17 the change mends seed 1 and breaks seed 12, where the panel has dwindled to three pairs and the other flows have too few counts for the test to start.
So the cause is only partly removed. Drawing new pairs for a held name has not been tried.
