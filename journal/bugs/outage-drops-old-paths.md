# An outage just after a gap dropped the flows' old paths

**Found by** an independent tester (model-run), on real processes.

**How it showed.** Flows moved while a batch was held up, and the cluster then stopped for 130 s. That batch's results were counted on the new paths.

**Cause.** An agent with missing batches was marked as behind only at the next full minute, after the cut's counting. The first cut after the outage had by then dropped the old paths as unused.

**Fix.** A cut that follows a minute or more without one marks such agents first.

**Test.** `TestAnOutageJustAfterAGapKeepsTheOldPaths`.

**Cost.** None.
