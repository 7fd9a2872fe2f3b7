# `impact` counted only the probed prefixes

**Found by** an outside tester, at Kestrel size.

**How it showed.** It said 639 prefixes where 324,657 were hurt, and pages and alerts gave that as the whole.

**Cause.** The solver counts the flows that cross a place. Only the survey knew of the prefixes beside and behind them.

**Fix.** The state gives each verdict its record's sites and prefixes as it takes an answer. Until there is a record, and for suspects, `impact.sample` is set, and the words say so.

**Test.** `TestImpactIsASampleUntilItHasItsRecordsCount`.

**Cost.** None in names or pages: severity is graded first. A first page mostly has the sample. `analyze` makes no surveys, so it keeps the solver's count.

**Still open.** `traffic_share` is the solver's estimate as before, and was not measured again.
