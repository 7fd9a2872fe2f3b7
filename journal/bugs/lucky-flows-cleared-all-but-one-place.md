# Lucky flows cleared every place but the one that they also crossed

**Found by** `lab days --seed 9400014` (model-run).

**How it showed.** The segment before a link that lost 3% was named for 32 s.

**Cause.** One site enters the segment's first router by another address, which is only thought to be that router's. Its flows were therefore outside the panel, and by luck lost 3 probes of 459.
That cleared the faulty link by 8 nats. It counted for nothing against the segment, which those flows cross too, since their address might be another router's. That guess was free.

**Fix** (`lookalikes.go`). While flows that seem to take all of a claim's links look well by 3.5 to 17 nats, the claim waits, for up to 10 s, and they are probed. Luck passes, and another router's flows soon reach 17.

**Test.** `TestAClaimWaitsWhileFlowsFromItsRoutersOtherAddressMayBeLucky`. The day has no false claim now. Its right name comes 42 s later than the false one did, and is then replaced by a vague one.

**Wrong guess.** That the pairs' controls had cleared the link. Halving their weight changed nothing.

**Cost.** Where the addresses are two routers', the name waits for those probes.
