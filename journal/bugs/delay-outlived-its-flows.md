# A delay's verdict outlived its flows

**Found by** independent checks of the verdicts and of the operator's tools, made by models.

**How it showed.** After the agents restarted, or traffic left the link and came back, a delay's verdict never cleared. It gave a false reason, and hid the next delay there.

**Cause.** A trial ignored every flow that was younger than the fault, since its usual round trip may hold it. Once all flows were, it had no witness.

**Fix.** A trial keeps the round trip to each hop from before the onset, by site and by the addresses on the way. A young flow that takes a known way past the finding is late by as much as its trace exceeds that.

**Tests.** The scripts "a delay that is still there when routes come back" and "a delay that was repaired while routes were away".

**Cost.** Up to 4,096 round trips in each trial of a delay.

**Left.** This covers a delay that has been placed. New flows still learn one that has no place as their usual round trip.
