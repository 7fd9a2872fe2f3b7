# `steer` held traffic on a slower way for a minute

**Found by** a tester (a model), on Linux routers.

**How it showed.** Prefixes had left a way of 65 ms for one of 5 ms, which then took 100 ms. Most stayed for over 20 s, and some were moved onto it again. The API gave 5.9 ms after 5 s, and 34 ms after 16.

**Cause.** A way's round trip was the mean of its flows' usual ones, which change after five slow replies in a row. An egress probes a flow every few seconds.

**Fix.** Only flows that were answered in the newest window count. Two slow replies count, and so does one if all of several flows have had one.
Believing every single reply, and having the controller wait 4 s, was tried first. It made a withdrawal later than `TestADelayMovesTrafficOnlyWhileTheNewWayIsQuicker` allows.

**Test.** `TestAWaysRoundTripFollowsADelayWithinSeconds`.

**Cost.** With ECMP branches of unlike delay, the figure varies with the flows that were last probed.
