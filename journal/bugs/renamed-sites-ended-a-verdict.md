# Renaming every site made a dead link healthy

**Found by** a tester.

**How it showed.** All sites and agents got new names on their old addresses, and the old sites were retired. A dead link's verdict expired 80 s later, and all read `healthy`.

**Cause.** A witness is pinned by its agent's name. The new agents had no pins, and keep only flows that work.

**Fix.** A witness that has not reported for 15 s passes to the newest agent with its address and egress. It changes site only if its own is retired, since two sites may use one private address.

**Test.** `TestADeadLinksVerdictOutlastsARenameOfEverySite`.

**Left.** If sites and addresses all change at once, no witness can follow.
