# A dead link vouched for a policer's loss

**Found by** generated day 6200218.

**How it showed.** A healthy, policed segment was named for about 75% loss, 8 s after a dead link was named.

**Cause.** Probes had filled the policer. An open verdict spares its flows [another test of load](dose-proof-lent-to-a-policer.md) for loss within half as much again as its own.
The dead link's 99% was within that of 68%, though an outage shows nothing about load.

**Fix** (`vouches` in `solve/witnesses.go`). An outage vouches only for loss of over 90%.

**Tests.** `TestAnOutageVouchesForNoLesserLossOnItsFlows`, and the day in `TestMendedClaims`.

**Cost.** A dead link that eases to between 66% and 90% takes a test of its own. On that day, a fault of 3% behind the policer is named 56 s later than it was.
