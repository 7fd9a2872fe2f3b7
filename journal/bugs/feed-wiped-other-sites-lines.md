# A feed wiped other sites' lines, and never changed its own file's

**Found by** an outside tester (a model).

**How it showed.** One of three sites sent records, and the operator's 40 lines for the other two went, with `lost=0`. An edit to a `--targets` line for a site with no router never took effect.

**Cause.** The guard counted prefixes, and traffic at one site displaced the file's lines at all. Nothing in a list said which lines were measured, so the file's were taken for another feed's.

**Fix.** The guard counts lines, in all and by site, in `targets set` too. A comment in the list names the measured sites, and all other lines follow the file. A list from 7273763c has no such comment, and counts as measured wherever it differs from the file.

The new test of the cluster's guard failed at first, for a second bug. `State.Setting` dropped a list's version, so the list in force was parsed a second time, as an old release's with no sites.

**Tests.** `TestAFeedChangesOnlyTheLinesThatItOwns`, `TestAListThatGutsOneSiteNeedsAnOperatorsWord`, `TestAListWithNoHeadingIsMeasuredWhereItDiffersFromTheFile`.

**Cost.** More lists wait for a confirmation. One line in the file that was edited during the upgrade makes its site count as measured.
