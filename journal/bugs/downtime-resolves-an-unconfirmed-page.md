# Downtime resolved an unconfirmed page

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** After 15 minutes without Hopscope, Alertmanager told the pager `resolved` for a drained link that was never repaired.

**Cause.** `HopscopeRepairUnconfirmed` had the short lease of the alerts about Hopscope itself.

**Fix.** Fixed. Every alert about a verdict has the lease of 24 hours.

**Test.** `TestAnUnconfirmedRepairOutlastsADayOfDowntime`.

**Cost.** After an accepted loss of the log, such a warning can stand for a day, as a page can.
