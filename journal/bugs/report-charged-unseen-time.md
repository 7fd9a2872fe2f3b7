# A report charged time that nobody watched

**Found by** a tester (a model), on real processes.

**How it showed.** Agents were down for a minute while the link was well. The provider's report said that it was watched and harmed throughout. A drain inside a window was charged as unplanned. After a `close`, a lasting fault was charged twice in the series.

**Cause.** A spell ran from `since` to the last harm, whatever lay between. A verdict that comes back inherits `since`.

**Fix.** Only time in sight is charged, and once. Gaps come from the verdict's versions, and from periods with no probes at all.

**Test.** `TestTimeOutOfSightIsNeitherChargedNorWatched`, `TestAnOutageOfClusterAndAgentsIsNotCharged`, `TestAFaultThatOutlastsACloseIsChargedOnce`.

**Cost.** A link that stayed broken through a drain is not charged for the drain.
