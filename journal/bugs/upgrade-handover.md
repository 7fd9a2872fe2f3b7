# A changed solver could not replay the last release's log

**Found by** a model's reading of the code, before any fix to the solver landed.

**How it would show.** Shards compare their outputs with those in the log. After an upgrade every changed shard would differ, raise the alarm,
and restart afresh: two blind minutes, no link totals, and a failed `audit`.

**Cause.** The rule that shards are pure functions of the log holds only within one release. Twins also start from different snapshots, so even two new copies disagree.

**Fix.** `tier/lineage.go`. Copies only listen to an earlier release's entries. The first new entry is a handover, at which each side of the seam drops what it thinks
the other knows and tells it again. Outputs carry a lineage, and the book takes one lineage for each shard. The solver keeps only the incidents that the committed answer bears out.

**Tests.** `TestAReleaseThatComputesOtherwiseGoesOnFromTheLast`, `TestACopyThatIsAstrayLeadsOnceItsTwinIsLost`, `TestDataFromEachReleaseOpensWhole`.
Three real nodes of 14f837d, with a lossy, a dead and a slow link, were also stopped, killed and replaced one by one.

**Cost.** Five format versions. One copy of each shard loads again from its twin. Planners start again, though agents keep their targets.
A fault named after the solver's last snapshot took 12 to 24 s to be measured again in virtual time; its verdict stood meanwhile.
`audit` cannot reproduce the answers before the first checkpoint that it has after the upgrade.

**Rejected.** Starting all afresh loses the link totals. A fresh solver cannot tell an old delay from a long link. Replaying the old reports
into the new solver gives its trials the counts of other trials with the same numbers.

With a snapshot 100 s old, a named verdict read `undetermined` for 1.5 s after the upgrade. A solver that resumes after over 10 s now answers 3 s later.

**Nearly missed.** The centre stores targets by their place in the parsed lists. A stored list that is now read as forbidding more made the node panic
as it loaded the solver (`TestAReleasedSolverOpensWithListsThatAreReadOtherwise`).
