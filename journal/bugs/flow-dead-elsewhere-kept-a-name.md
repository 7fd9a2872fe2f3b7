# A flow that died elsewhere kept a repaired link named

**Found by** `TestOverlappingFaults`, seed 8150, once far worse flows were read apart.

**How it showed.** A 3% link was repaired at second 233, and still read as lossy at 293.

**Cause.** One witness had joined for losing all of its probes. It got one probe in 3 s, too few for the hop past the link to excuse it, although that answered each time.
Read apart, it kept the whole group hurt. Such flows also had to prove their calm within 25 s, which takes 19 probes. At that rate they never could.

**Fix** (`incident/worse.go`). A flow is not read apart if that hop answered it while it lost 30 probes in a row. A calm may be proved over its whole length.

**What failed.** A higher floor for such flows, at 5% and at 10%. A dead flow is over any floor.

**Tests.** That seed, `TestAFlowThatDiesPastTheStretchIsNoDeadMember` and `TestScarceProbesProveAWorseFlowsCalmInTheEnd`. No sweep of seeds was run.

**Left.** With one such flow and the fewest probes, the all-clear waits about 100 s. A flow that loses only a part elsewhere still needs the hop's usual excuse.
