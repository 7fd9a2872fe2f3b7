# An MTU hole's verdict cannot clear after a change of probe port

**Open. Found by** a tester (a model), on Linux routers.

**How it showed.** An MTU hole was named. A firewall then began to drop or reset the probe port. The verdict turned `unprobed` in 7 runs of 7, though flows to port 443 crossed the link.
It stayed open after the repair, for the 100 to 240 s that were left, in 4 of 4. With a drop it also lost `only`, and for about 10 s said that the link lost all packets.

**Cause, from reading.** `endFiltered` ends the pinned large flows. New ones on port 443 take the hole for one that was always there, and stay small, so no witness of the right size is found.

**Tried.** No fix.

**Test.** `TestKnownAnMTUHolesVerdictOutlastsItAfterAChangeOfPort` shows the open verdict on 5 seeds of 5. With the port left open, all 5 clear. The loss of `only` has no test.
