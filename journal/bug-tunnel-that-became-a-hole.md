# A tunnel that stopped saying "too big" was never found

**Found by** a tester (model-run), on Linux routers. It was never released.

**How it showed.** A tunnel's errors were filtered after the flows had shrunk. The network read `healthy` past the 10-minute retry, while no large packet arrived.

**Cause.** A flow that grew again was given a warning that no router had sent. Its first loss shrank it for another 10 minutes.

**Half a fix** (`agent/mtu.go`). Its losses are still left out for 30 s, since the router may ration its errors. But only a real error shrinks it.

**Test.** `TestOnlyANewTooBigShrinksAFlowAgain`, which also checks that a tunnel that rations its errors makes no loss at the retry.

**Still open.** On Linux there is still no verdict 670 s after the filter. The agent now reports the losses, but on new flows, and the cluster takes no evidence from a flow that was never answered. That cause is from reading. A flow that grows again needs the past of the one that shrank: `TestKnownAHoleAfterATunnelHurtsOnlyFlowsWithNoPast`.
