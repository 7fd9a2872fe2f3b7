# A delay that began in an outage was dated late

**Found by** an outside tester, on b632c0dd.

**How it showed.** A delay began at second 50, while the cluster was down from 40 to 130. Its `since` was 61 to 77, and not marked as unknown.

**Cause.** A delay is dated by the first slow reply that rings its gauge, and after an outage the newest batches come first.
An earlier fix marked a date that lay long before its trial. It missed the case where fresh batches ring the gauge before any backlog comes: `since` was then 131, and taken as known.

**Fix.** The solver notes when cuts, or a site's reports, resumed (`solve/lapses.go`). A delay that is found afterwards, and dated no later than 5 s past that, has `since_unknown`.
The true date cannot be had from the flows, since shards hold no past round trips.

**Test.** `TestADelayThatBeganInAnOutageIsDatedRightOrMarked`.

**Cost.** A delay that truly begins in those 5 s is marked too.
