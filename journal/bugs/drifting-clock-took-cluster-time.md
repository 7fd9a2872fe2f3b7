# With one voter down, cluster time followed a drifting clock

**Found by** an independent check (model-run) of the clients' record, on real processes.

**How it showed.** One of three voters was down, and another's clock ran 8% fast for 50 s. The watermark was then 3.9 s in the future, and lacked a batch from before it.

**Cause.** A tie between two clocks went to the later, unless that had just stepped by over a second. A drift took the median along, and the good clock was then logged as the wrong one.

**Fix.** In a tie the median goes towards the nearer clock, by at most a thousandth of the time that passes. That covers steps and drifts, either way.

A time daemon slews the monotonic clock too, so the slewed node would see the other as drifting. As leader it would even have outrun two good clocks, since time never runs more than 1% slower than the node's own.
On Linux a node now measures against the hardware's clock, which is never slewed.

**Considered.** Letting the earlier clock win follows a slow drift instead, and hides staleness.

**Test.** `TestOneDriftingClockDoesNotMoveClusterTime`, and the check's script. Slewing a real machine's clocks was not tried; the test supplies the readings.

**Cost.** Three system calls every 25 ms. With a voter down, a clock that drifts by under 0.1% can still be followed.
