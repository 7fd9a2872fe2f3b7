# A flow's fourth move hid its hops

**Found by** a tester.

**How it showed.** Traffic took a detour twice. The second return was not listed as a route change, and the link that traffic took again lacked most of its probes.

**Cause.** A hop that differs after three moves in five traces is taken for a per-packet balancer, and is hidden. That suits recordings, which trace at a steady pace. An agent mostly reports only moves, so any fourth one met the rule, however far apart they were.

**Fix.** A live flow's moves are forgotten once a path has held for a minute, which is the agent's own rule.

**Test.** `TestALiveFlowThatMovesNowAndThenIsNotSprayed`.

**Left.** Four moves that each come within a minute of the last still pass for a balancer.
