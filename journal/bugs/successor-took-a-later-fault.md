# A closed verdict lent its date and place to a later fault

**Found by** a tester, before release. Watching on after a `close` made it.

**How it showed.** A lossy link was drained, repaired and closed by hand. When it broke again, the new verdict had the old `since`, and the report charged all the time between.
After a dead link was closed so, its sibling's death got two verdicts, one with the old date and last named on the innocent link.

**Cause.** The unlisted successor kept its date. And its witnesses, which had moved to the sibling, stopped at the same router as under the first fault.

**Fix.** A successor that does not suffer right at the close is dated when it is listed, with `since_unknown`. One of loss ends once its place is drained:
its flows work again, so the gauges see whatever they lose next. One of delay goes on, since flows that return would take it for a longer way.

**Tests.** `TestHarmThatReturnsAfterACloseHasANewDate`, `TestAClosedVerdictLeavesASiblingsFaultAlone`.

**Cost.** A link that is drained, closed and put back still lossy gets its verdict in 8 to 13 s, where the successor took 2 to 6 s.

**Left.** With no `close`, a drained dead link's verdict still moves to a sibling that dies: `TestKnownADrainedDeadLinksVerdictMovesToASiblingThatDies`.
