# A tunnel that stopped saying "too big" was never found

**Found by** a tester (model-run), on Linux routers. It was never released.

**How it showed.** A tunnel's errors were filtered after the flows had shrunk. The network read `healthy` past the 10-minute retry, while no large packet arrived.

**Cause.** A flow that grew again was given a warning that no router had sent. Its first loss shrank it for another 10 minutes.

**Half a fix** (`agent/mtu.go`). Its losses are still left out for 30 s, since the router may ration its errors. But only a real error shrinks it.

**Test.** `TestOnlyANewTooBigShrinksAFlowAgain`, which also checks that a tunnel that rations its errors makes no loss at the retry.

## The other half

There was still no verdict. The losses were on new flows, and the cluster takes no evidence from a flow that was never answered.

**Fix.** The flow that shrank sends the full size itself, so its ten calm minutes are the past. An error renews it, an answer has it replaced by a full-sized flow, and silence after 30 s is its loss. The flows file keeps that state: before, a restart left a shrunken flow small for good.

**Considered, not built.** Giving the new flow a few answered probes of the smaller size. Those could clear a hole's verdict. Counting a larger probe under a smaller size can clear nothing falsely.

**Test.** `TestAHoleAfterATunnelGetsAVerdict` runs the real engine. On 20 seeds of 20 there is one verdict for large packets that names or suspects the link, and it clears once the router speaks again.

**Cost.** Such a hole is found up to 10.5 minutes late. Look-ups give the lost probes the smaller size. A router whose ration gives an agent no error in 30 s passes for a hole.
