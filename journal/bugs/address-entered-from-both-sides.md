# An address that flows enter from both sides passed for one link

**Found by** a sweep of generated networks.

**How it showed.** `lab sweep --noiseless --family internet --seed 42006 --only router:r130` cut a segment down to a link two routers before the fault. `--seed 9065 --only link:l107:r48` named an uplink.

**Cause.** A router had one address, which the map did not know. "The link into it" then held flows of both directions. Those that had passed the fault lost its replies, and bore out a claim on those that had not.

**Fix.** `faces` tells a flow that comes from the side that the claim's flow leaves by. Such flows are no witnesses for the claim, which runs on until its own replies end it.

**Tests.** Both cases are rows of `TestMendedClaims`, and fail without the fix.

**Wrong guesses.** Looking along the whole path for the sign lost the name in a ring of one-way routes, so it looks three hops each way.
Preferring a stretch whose very addresses show the way out was not needed, and is not kept.

**Cost.** The second case is named after 86 s. See [what these fixes cost together](false-claims-on-fresh-seeds.md).
