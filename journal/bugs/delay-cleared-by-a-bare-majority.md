# A delay was cleared while a third of its witnesses were late

**Found by** the pooled tests, after a change to echoes had dealt their dice again. The case's floor already had it on 1 throw of 10.

**How it showed.** The link before a slow one was drained. The verdict cleared 28 s later, while four witnesses across the slow link were late on every probe.

**Cause.** After a reroute baselines are estimates, and only the witnesses that fell to theirs were read, if they outnumbered the late ones. Eight had fallen, with the delay still there.

**Fix.** Where a delay hurt all flows, three late witnesses dispute a fall, unless three times as many fell.

**Test.** `TestMendedAllClear`, "the link before a slow one is drained".

**Cost.** A repair under a reroute may stay `unproven` for longer. That day's verdict cleared 26 s after the repair.
