# Losses that came before a flow's answers vanished

**Found by** an outside tester, with `losses-that-come-first-are-dropped.py`.

**How it showed.** Of two files, the one in which a link is dead was imported first. The link lacked 990 of 1,000 losses, and none was unplaced.

**Cause.** A flow that was never answered counts nowhere. That was decided for each result as it arrived, and for good. The first 8 probes counted even if no answer ever came.

**Fix.** Every result is placed. What that gives the links is withheld until the flow's first answer, in `Tally.book`, which all counts pass.

**Nearly missed.** The back-off from policers reads what a flow owes its links. It now leaves out the same losses as before, so plans do not change.

**Tests.** `TestFilesOfSuccessiveTimesCountExactlyInAnyOrder`, `TestAnAgentsProbesCountWhereTheyWentInAnyOrder`.

**Cost.** A flow to a host that answers only later adds its earlier losses to its links' totals. The history's series [get them too](series-lack-early-losses.md).
The first version left the series as they were, and `TestSeriesAddUpWhileShardsMoveFailAndHandOver` found them apart from the totals.
