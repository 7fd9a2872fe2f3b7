# Probes counted on links that they never crossed

**Found by** an outside tester, with `restated-path-hides-a-detour.py`, `late-file-fills-a-forgotten-path.py` and the recorder's `totals.py`.

**How it showed.** A flow took A, B and C with 400 probes on each. A showed 800, B none, and nothing was unplaced.

**Cause.** The rule is that a probe counts on the path of the last trace before it. Four things lost the order that it needs:

- A restated path moved the flow but left no date, so an older trace passed for the newest.
- What was dropped to save room left no mark. A late trace then stood for forgotten paths, for the oldest of over 64, or for the time between sightings that had been thinned out.
- Times past the cut were all set to the cut's, so a clock 0.45 s fast put probes after a trace that they preceded.
- Results that were too old for the rings were taken to be older than any trace.

**Fix.** A flow keeps the latest time for which any trace stated its path. Placing uses times as they were dated. Whatever is forgotten is joined into a span that says only what is sure: the links that its paths share.
An imported flow keeps its past while it is on the map, and for a day after that its last path and the times at which it was traced. One span for all of those was tried first, and left a day's file unplaced that came after those of the days around it.

**Wrong guess.** Letting every amendment outdate older traces. An agent dates an amendment when it makes it, and a retrace when it began, so that would drop real moves. Only a path that comes with its flow's definition counts as restated.

**Tests.** `internal/tier/totals_test.go` holds seeded orders of batches and files to a model that keeps every probe. `TestALateFileFillsNoForgottenPath` has the second script's case, with waits of up to three hours.

**Cost.** 16 bytes a flow, and the times of its last results for two minutes after each move. An agent whose clock is fast has its results journaled, which is slower.

**Left.** Memory is bounded, so probes that were counted and whose times are forgotten cannot be taken back. A trace of a move in their time that comes over 15 minutes after its flow's last evidence leaves them on the path that was known (`TestKnownATraceCannotTakeBackProbesThatAreForgotten`).
