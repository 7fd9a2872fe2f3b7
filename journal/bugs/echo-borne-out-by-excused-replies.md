# A named fault's echo was named as a second fault

**Found by** a sweep of generated networks.

**How it showed.** `lab sweep --noiseless --family clos --seed 9027 --only link:l109:r29` named the link, and then a healthy segment in both directions. Its flows' replies crossed the fault.

**Cause.** Siblings alone may name both directions if the replies of all routers past the claim suffer. That test took lost replies at face value, even from a router whose losses had another likely cause.

**Fix.** `everywhere` takes from each router no more than other causes are rare.

**Test.** The case is a row of `TestMendedClaims`.

**Left.** Where routers hash a flow and its reply alike, a link can still be named in the wrong direction: `--family mesh --seed 9106 --only link:l105:r41`, a row of `TestKnownClaims`. Siblings and their hop replies both spoke for the way out. No fix was tried. A later look at its trial found no one-way counts, and the siblings' probes and hop replies just as a fault on the way out would leave them. The only cure in sight is to list both directions wherever one-way counts are missing.

**Cost.** See [what these fixes cost together](false-claims-on-fresh-seeds.md).
