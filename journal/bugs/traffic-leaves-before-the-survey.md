# A whole list lacked traffic that had left the fault before anyone looked

**Found by.** The outside record of a cluster under faults, once the other reads were mended. A tester had listed it as a lead.

**How it showed.** A flow lost probes on a link for 7 s, and was rerouted before the link was named. The list said `whole` without it.

**Cause.** A survey sees only the flows that cross at that moment.

**Fix.** Fixed, by an answer that is true either way. The list is not whole if a route left the fault's links between its onset and the first survey, or if routes both joined and left between two surveys.

**Test.** `TestAListIsNotWholeIfTrafficLeftTheFaultUnseen`.

**Cost.** Such traffic gets no row, and is found only by `may_cross`. While routes flap at a fault, other traffic is `at_risk`.
