# The links after a lossy router were named

**Found by** a sweep with no noise.

**How it showed.** `lab sweep --noiseless --family chain --seed 9038 --only router:r24` named a segment that starts one router late.

**Cause.** The router answers from each of its links out, and nothing joins those addresses. They count as one piece of the map where the next hop shows the link's other end.
One next hop was silent, so the router counted as two pieces, and was too unlikely to be kept in the claim. The next router's lost replies did not help, since they seemed to go on along the path.

**Fix.** Where one address after a router is of a link out, any other there that leads into silence may be too.

**Tests.** `TestAnAddressBeforeSilenceMayBeOfALinkOutToo`, and a replay in `TestHealthyPlacesBesideAFault`.

**Cost.** That fault is `undetermined`. With the other fixes of this search, 261 of the same 597 lossy routers were named, against 264, and 21 other claims were too wide, against 19.

**What did not work.** Going by how the map says that an address answers changed nothing here.

**Left.** `--family internet --seed 42006 --only router:r130`, 1 of 1,588 lossy routers. A right segment is cut down to its first link, on three lost replies from a router that gives each asker one a second.
