# A router's verdict listed other links, and its name came and went

**Found by** a run with 15% loss at a backbone router (model-run).

**How it showed.** `links` had a link that does not touch the router. Later the name fell back to a segment over two networks, or the router got a second id, while the fault was unchanged.

**Causes.** The router's claim kept the links of the stretch that it was spelt from, and the verdict added those of every segment through it.
The name was tied to one address, and went when the worst flows showed another that was only likely the same router's. And a router could not be widened, so it also went once old counts no longer cleared the link into it.

**Fix.** A router lists only links into it and out of it. It stands under any of its likely addresses. If the link into it comes back in doubt, that is listed.

**Tests.** The three on routers in `justify_test.go`. In that run, the verdict's addresses changed 11 times and it had a second id. They now change once, with one id. No other seed was run.

**Cost.** A second fault on a far link of such a segment is no longer listed. **Left.** A listed link into the router may itself be healthy: only its flows are known to suffer.
