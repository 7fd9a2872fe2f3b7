# A trace that is under a second late leaves probes on the old path (open)

A tester (model-run) had a reroute's trace retried just after the next batch. The old link showed 200 probes and the new one 100, where the truth was 100 and 200.

- **Cause.** A flow's rings keep counts by the second. `Shares.split` gives the trace's own second to the old path, while results that come after their trace are divided by the millisecond.
- **Not attempted.** Exact division needs times within the second for each flow, which changes the stored rings. To give that second to the new path only moves the error.
- **Size.** Up to a second of each rerouted flow's probes. The count of results is right.
- **Test.** `TestKnownProbesInTheSecondOfALateTraceStayOnTheOldPath`, an expected failure.
