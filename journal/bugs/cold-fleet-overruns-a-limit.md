# A cold fleet overruns a router's limit

**Found by** `TestAColdFleetKeepsBelowARoutersLimit`. **Open.** No change was made.

**How it shows.** A router that answers 100 probes a second is offered this at a cold start (`TestFleetSettlesBelowOneRoutersLimit`, seed 1). Nothing is blamed.

| agents | most in one second | last second over 100 |
| --- | --- | --- |
| 8 | 228 | 3 |
| 48 | 693 | 3 |
| 480 | 2,282 | 7 |
| 3,000 | 4,052 | 24 |

**Why no fix is complete.** Until its limit is passed, such a router answers just as one without a limit does. So a fleet that keeps below every limit must never ask any router faster than the lowest.
A cap of 100 a second would pass the test, fail at a limit of 50, and give each of 3,000 agents one hop probe in 30 s at a router that they share.

A slow start could make the overrun smaller, at the cost of slower mapping everywhere. It would pass this test only by putting the overrun after its five seconds.
