# Series lacked the losses that came before a flow's answers

**Found by** a tester. Withholding those losses had made it worse.

**How it showed.** An hour of outage was imported before the hour of answers. The series had 118 of 720 losses.

**Cause.** The withheld losses were joined into 40 spans, and each that was over a minute long was dropped.

**Fix.** They are joined only within a step of the series, finest and oldest first, and all are recorded at the first answer.
Flows share the room, so that a few may keep thousands of times. An imported flow that leaves the map takes them along.

**Tests.** `TestSeriesGetTheLossesThatCameBeforeAnyAnswer`, `TestSeriesGetTheEarlyLossesOfAFlowThatLeftTheMap`.

**Cost.** By arithmetic, up to 100 KB for each flow that is never answered, and about 13 MB for a shard's, until 13,000 such flows have 40 spans each as before. Flows that have left the map can take up to 120 MB for a day.

**Left.** Past that room, finer steps show a longer step's losses at one time. Past 30 hours in the fullest shard, the oldest are left out.
