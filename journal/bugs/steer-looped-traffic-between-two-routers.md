# `steer` looped traffic between two routers

**Found by** a tester (a model), with two BIRD routers.

**How it showed.** One of two sessions ended. The first router kept the routes and sent traffic to the second, which sent it back. 10% loss became 100% for all the 88 s that were watched.

**Cause.** Only the loss of every session was noticed.

**Fix.** While some sessions are up and some down, all routes are withdrawn and none is announced. The log says so.

**Test.** `TestNothingIsMovedWhileOnlySomeRoutersListen`.

**Cost.** A site does not steer while one of its routers is down, unless that `--neighbor` is taken out. Leaving it to the check on traffic would have kept steering, and looped for 7 s at each new try.
