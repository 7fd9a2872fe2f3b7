# `steer` kept traffic in a spare provider's MTU hole

**Found by** a tester (a model), on Linux routers.

**How it showed.** The spare provider had always dropped packets over 1,400 bytes. After a move off 10% loss, full-sized packets lost 100%. The cluster named that, and the routes stayed.

**Cause.** The egress's probes had shrunk to fit, and most of the traffic's are small too, so neither showed much loss. The controller never looked at verdicts on the new way.

**Fix.** A reading says which faults hurt only one kind of packet. A way that crosses one, with more loss than the old way has, is left and is not taken.
Any named fault would have been too wide a rule: one on a branch of 16 may cost traffic far less than the old way does, and the probes show that.

**Test.** `TestNoTrafficStaysOnANamedHoleThatProbesPass`.

**Left.** The first move still goes into the hole, until it is named.
