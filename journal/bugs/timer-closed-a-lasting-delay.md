# A timer closed a lasting delay on a way back

**Found by** an outside tester, on b632c0dd, in Chromium.

**How it showed.** A 150 ms delay on a few flows' replies was closed after 111 s, with no route changed.

**Cause.** A trace that puts a guessed hop right marks its flow as moved, so the delay seemed to begin with a reroute. At 110 s it was closed unless three witnesses had been late on their old paths.
A delay on a few flows has fewer. So it was closed for want of evidence.

**Fix.** Closing needs evidence: some witness's trace contradicts a hop that had been timed, or a path's or a reply's length, and no witness is still late on its old way.
The clock that expired such a verdict after a day, while its flows were late, is deleted.

**Test.** `TestADelayIsOnItsOldWaysUntilTracesShowOthers`. The tester's scenario was not closed on any of 12 seeds in virtual time, by b632c0dd or just before this fix, so the cause comes from reading and from that test.
One of those seeds does show the reason `rerouted` with no reroute. On 7 or 8 of them the delay gets no verdict at all, since a trial finds only one or two flows that meet it. That is the known miss of faults on a few flows.

**Cost.** A harmless reroute that no trace contradicts keeps its verdict.
