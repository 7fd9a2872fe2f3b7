# A provider's report judged a whole incident by its last version

**Found by** two testers, apart, in code that had not been released.

**How it showed.** A window that began after the repair excused all 90 s of harm, and one that was overrun by 10 s excused none. When 50% loss eased to 4%, the network's 1,842 lost probes became 199.

**Cause.** The window and the size were both read from one version.

**Fix.** A spell is cut where its name entered or left a window. Its size is the last measure, unless an earlier version had over 1.5 times that.

**Test.** `TestAWindowExcusesOnlyTheMinutesInsideIt`, `TestAFaultThatEasesKeepsItsEarlierLosses`.

**Cost.** None.

**Left.** A version is kept only when its claim or severity changes. A fault that swells and eases between two versions is still charged too little.
