# A target was named while a way back hurt its neighbours too

**Found by** a sweep of generated networks.

**How it showed.** `lab sweep --family chain --seed 62003 --only link:l20:r14` breaks a link that only replies cross. One healthy target was named.

**Cause.** A quarter of the flows to its neighbours suffered just as much. They were tested only for harm to all of them, and so passed for well.

**Fix.** The neighbours are not well if some share of their flows suffers as the target's do. It takes 3.5 nats over all of them. A neighbour that is wholly sick does not count.

**Test.** The case is a row of `TestMendedClaims`.

**Tried and failed.** Judging each neighbour alone held on one build, and let the claim back on the next.

**Cost.** See [what these fixes cost together](false-claims-on-fresh-seeds.md).
