# A shared page resolved as "Over", though a fault under it was only drained

**Found by.** A tester (a model), on the real programs with Alertmanager.

**How it showed.** One fault was a warning under another's page. The other was repaired, and this one drained. Ten minutes later the pager's only incident resolved.

**Cause.** A fault that was lost from sight counted as ended. Its own warning has a lowered severity and another verdict's id, so it held no incident open.

**Fix.** Fixed. The page gets a `HopscopeRepairUnconfirmed` with its own labels until each fault under it is settled, and names those with no repair. A storm has no verdict to group by, so it fires on.

**Test.** `TestASharedPagesIncidentStaysOpenWhileAFaultUnderItIsUnconfirmed`. `TestAStormPagesThreeTimesAndALaterFaultOnceMore` asserted that a storm ends at the doubt, and now that it ends when the doubt expires.

**Cost.** A storm can fire for a day for one drained link, unless that is closed by hand.
