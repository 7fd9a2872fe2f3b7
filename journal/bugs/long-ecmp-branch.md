# Prefixes beside a long ECMP branch read healthy

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** With branches of five routers, prefixes whose few flows took another branch were `healthy`, and missing from a `whole` list.

**Cause.** A branch's two ends were sought only within four routers of the fault, and at the path's ends.

**Fix.** Fixed. Every pair of nodes on either side of the fault makes a branch.

**Test.** `TestABranchOfAnyLengthPutsTheTrafficBesideItOnTheList`, for each link of branches of 2 to 13 routers.

**Cost.** A path of 16 hops gives up to 64 pairs, where it gave 30.
