# An unrelated reroute took a delay for its own

**Found by** an independent check (model-run).

**How it showed.** A last link got 30 ms slower, 2 s after a branch elsewhere was drained. The verdict said that this may only be a longer way, and went after 135 s.

**Cause.** Any change of routes, anywhere, let a delay with no place become usual.

**Fix.** `bystander.go`. A delay of 20 ms or more is not put down to a reroute if all flows of its place have it, and a dozen of them, from three sites or more, were traced since on their old paths. Those must be over an eighth as many as have moved.
Only the first trial can tell, so the incident remembers it until routes change again.

**Test.** `TestADelayWithNoPlaceAfterAnUnrelatedRerouteLasts`. Checked in virtual time only, on three seeds.

**A wrong guess.** At first it asked whether most of the flows that suffer had stayed. Flows that move stop suffering, so 6 that seemed to stay outvoted 639 that had left, and `TestALongerWayBecomesTheUsualOne` failed.

**Cost.** A longer way back for all those flows, with as many hops and no change to their way out, now keeps an `undetermined` verdict. It already did if no other route changed.

**Left.** A delay that only one or two sites cross, or that only some flows have, can still pass for a longer way.

With all the fixes to delays of that day, `lab bench --loop --size tiny --class delay,return-delay,calm-reroutes,delay-and-loss --runs 12 --seed 9100` gave the same table as before: 19 of 48 named, and no false blame, false all-clear or stuck verdict.
