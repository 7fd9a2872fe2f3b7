# `steer` went back to a dead provider, or stayed on a lossy one

**Found by** an outside tester (a model). A second tester found the third case again, on its own.

| how it showed | cause | fix |
| --- | --- | --- |
| The new way lost 30%, and all prefixes went back to a dead one, which "loses 31.1%". | A dead way gets few probes, so its newest window was joined to the calm before the fault. | Only windows since the harm began count. The old way is as bad as traffic found it until they plainly differ. |
| An idle uplink's port went down, or an exchange lost its routes. A sound egress was called astray, and moves were withdrawn or refused. | One flow of the other egress on its way was enough, as were flows that had always fallen through. | A way is the egress's that had it first, or that keeps to it for the same destinations. Being astray sends no traffic back to a dead way. |
| Traffic stayed on a loss of 30% or 70%, beside a clean third provider. | A move was compared only with the way that it had left. | It goes straight to a far better third egress, or back to the router once that has failed over. |

**Tests.** `review_test.go` in `internal/steer`, and `TestAWayIsTheEgressesThatHadItFirst`.

**Left.** A failover to an egress with no `--via` is unseen while every prefix is moved: `TestKnownAFailoverIsUnseenWhileEveryPrefixIsMoved`. [The decision](../a-move-is-judged-by-its-traffic.md) says what was tried.
