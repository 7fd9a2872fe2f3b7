# An unrelated reroute took a delay for its own

**Found by** an independent check (model-run).

**How it showed.** A last link got 30 ms slower, 2 s after a branch elsewhere was drained. The verdict said that this may only be a longer way, and went after 135 s.

**Cause.** Any change of routes, anywhere, let a delay with no place become usual.

**Fix.** `bystander.go`. A delay of 20 ms or more is not put down to a reroute if all flows of its place have it, most of them were traced since on their old paths, and those come from three sites or more.
Only the first trial can tell, so the incident remembers it until routes change again.

**Test.** `TestADelayWithNoPlaceAfterAnUnrelatedRerouteLasts`. Checked in virtual time only, on three seeds.

**Cost.** A longer way back for all those flows, with as many hops and no change to their way out, now keeps an `undetermined` verdict. It already did if no other route changed.

**Left.** A delay that only one or two sites cross, or that only some flows have, can still pass for a longer way.
