# A link that was given by its two ends had no history

**Found by** a tester (a model), on real processes.

**How it showed.** `verdicts` was `faulty` for a /31's two addresses, and `series` had no points. Look up showed losses above "No probes are stored". A mistyped site got an empty series, list of route changes or list of what was hurt.

**Cause.** History had its own rule for a link's near end, without subnets. The page charted the typed text, and not its other readings.

**Fix.** `Link.StartsAt` is the one rule. The page tries each reading. An empty answer about a site that nobody knows is refused.

**Test.** `TestALinkHasHistoryByAnyOfItsAddresses`, `TestAMistypedSiteHasNoEmptyPast`.

**Cost.** A retired site that no incident has hurt is refused for a period in which it has no data.
