# A routing loop that drops everything got no lasting verdict

**Found by** a tester, on Linux routers: one router sent the targets' route back to the one before it. Verdicts came up to 127 s late, changed ids, or said that nothing probed the place.

**Cause.** The looping trace contradicted the known path, so the shard took it for a move. Each flow lost its calm past, and left the place that its verdict was about.

**Fix.** The agent ends such a trace where it enters the loop (`internal/agent/loops.go`). The flow keeps its path, as before a black hole. Surveys still show the loop.

**First try.** Cutting every loop got a healthy link named, when a router on one branch turned flows back. So a loop stays a move if another flow to the target is answered, or others join the path further on.

**Test.** `TestALoopIsAMoveOnlyBesideAWayThatWorks`, which covers the agent alone: the emulator has no loops.
By hand on Linux routers, 3 of 3 runs of the first case kept one `undetermined` verdict from within 20 s on. A loop on one branch, and one at the last router, were `undetermined` too.

**Cost and limits.** `paths` shows the old path, and not the loop. Older agents behave as before. So does a trace that stops before any address repeats.
A loop that cuts off a target gets a black hole's verdict, which may name the link on from the router, or a lone destination.

**What a new tester found.** A loop for one or two hosts, three routers before them, got those hosts named, in 4 runs of 5. It was `undetermined`. A silent drop of the same hosts had that wrong name already.
So the trace is now cut only if no other target answers through that router. Three such runs then stayed `undetermined`, and three loops of all traffic each kept their verdict until the repair. Two of those opened a second one beside it.
A loop beside targets that answer is a move, as before, and has the old bug.
`TestKnownALoopBesideTargetsThatAnswerHasNoSteadyVerdict` turns half of the targets back. On 1 seed of 20, a verdict is open for only 35 s of the last 90.
