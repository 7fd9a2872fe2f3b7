# A trace from before a move gave rows to a later fault

**Found by** an outside tester, who saw rows from old traces on an incident's page. There was no script, so this is the cause that reading the code showed.

**Cause.** A flow that is no longer probed keeps its path for 15 minutes. If traffic had left a link meanwhile, that path still listed its site, and made a branch for the site's other flows.

**Fix.** A flow counts for nothing if routes left the fault's link between its last trace and the fault, and it has not been probed since.

**Test.** `TestATraceFromBeforeTrafficLeftALinkGivesNoRows`.

**Cost.** A branch that only such a flow showed is not known. Rows from before a move during the fault stay, as promised.
