# A SYN proxy kept a dead host healthy

**Found by** a tester (model-run), on Linux routers.

**How it showed.** The last router turned on `synproxy` for hosts that answer only port 443. One died, and read `healthy` 90 s later.

**Cause.** The SYN-ACKs came from one hop nearer, which is one sign where a challenge needs two. A shorter way back sends just the same.

**Fix** (`agent/synproxy.go`). If all answers of such a host have come level with its last router's for 10 s, and used to be further, they are no results. The dead host is still not named.
Two losses within 5 s bring the results back for 30 s, so heavy loss on the way is still measured.

**Considered, not built.** Counting the answers as losses would page for every proxy. Finishing the handshake would tell, but opens real connections.

**Tests.** `TestAnswersThatMayBeASYNProxysCountOnlyBesideLoss`, on 20 seeds, and `TestAHostOnPort443StaysWatchedIfNoProxyExplainsItsDistance`.

**Cost.** Delay and light loss toward such a host go unseen. If every target is one, as in the tester's network, reads answer `stale`.
While the way there is lossy, a dead host's results count again. A proxy that was there when the agent started is still taken for the host: `TestKnownASYNProxyThatWasThereAtTheStartHidesDeadHosts` shows that on 20 seeds of 20.
