# A target was named while a way back hurt its neighbours too

**Found by** a sweep of generated networks.

**How it showed.** `lab sweep --family chain --seed 62003 --only link:l20:r14` breaks a link that only replies cross. One healthy target was named.

**Cause.** A quarter of the flows to its neighbours suffered just as much. They were tested only for harm to all of them, and so passed for well.

**Fix.** A neighbour is not well if some of its flows suffer as the target's do, and others do not. It takes 7 nats, so one odd flow is not enough. A neighbour that is wholly sick does not count.

**Test.** The case is a row of `TestMendedClaims`. With this fix alone, it names only `return_path`.

**Cost.** See [what these fixes cost together](bug-false-claims-on-fresh-seeds.md).
