# Flows shrank and still counted as large

**Found by** a tester (model-run), on Linux routers.

**How it showed.** A named MTU hole was `cleared` within 10 s of a 2 s flap of the agent's interface, and within 4 s of a new tunnel to other targets.

**Cause.** A flow could send shorter probes for 10 minutes while its reported size stayed 1,500. Any failed send shrank it, and so did "too big" from any router on its path, whichever way it left that router.

**Fix** (`agent/mtu.go`). A flow's probes always have its reported size. One that must shrink is retired, and a flow of the true size takes its ports. A pinned flow never shrinks.
A flow shrinks only if it got the error itself, or lost a probe just after one. A failed send means "too long" only if, twice in a row, a small probe leaves straight after it.

**Considered, not built.** Passing the send's errno to the core would have changed every sender, real and emulated. The small probe asks the same question.

**Test.** `TestNoFullSizedFlowIsAnsweredAcrossAnMTUHole`. Before, about 700 of 900 probes across the hole were answered in each of its three cases. Now none is.

**Cost.** A pinned flow gives no results for 30 s after an error that may apply to it. A hole that is mended only by making its router say "too big" thus leaves its witnesses silent, where they used to clear it.

The bug is done in the first way.
