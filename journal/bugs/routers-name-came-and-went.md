# A router's verdict listed other links, and its name came and went

**Found by** a run with 15% loss at a backbone router (model-run).

**How it showed.** `links` had a link that does not touch the router. Later the name fell back to a segment, while the fault was unchanged.

**Causes.** The verdict added the links of every segment through the router. The name was tied to one address, and went when the worst flows showed another.

**Fix.** A router's verdict lists only links into it and out of it. It stands under any of its likely addresses.

**Tests.** `routers_test.go`.

**Cost.** A second fault on a far link of such a segment is no longer listed. [A sweep with other mends](policer-filled-by-trials-was-named.md#what-it-cost) lost no names.
**Left.** A listed link into the router may be healthy. A router cannot be widened, so its name still goes once old counts no longer clear the link into it.
