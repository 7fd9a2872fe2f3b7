# Branches of unequal length made loss on a healthy network

**Found by** a tester (model-run), on Linux routers. It came in with the twin flows, and was never released.

**How it showed.** A router sent 7 flows in 8 straight to hosts that answer only TCP, and the rest by one more hop. Up to 15% of their probes counted as lost, and one run named a way back.

**Cause.** A challenge's rival took the longer branch, and so met a router where the host had answered. Only an answer to a ping or a datagram could undo that sign.

**Fix** (`twinsTell` in `agent/twins.go`). A host that has answered only TCP is believed if nothing is refused, its answer comes from past the router, and either its own twins take both branches or the answer has its known distance.

**Wrong guess.** The fix for [a shorter route](shorter-route-made-a-host-a-firewall.md) was expected to cover it, and left 18 seeds of 20 wrong. Trusting only twins that part left one, since all twelve can miss a rare branch. Deciding that case before all twins had answered changed the run of a generated network; it now waits for them.

**Test.** `TestARareLongerBranchMakesNoHostAFirewall`: no loss on 20 seeds.

**Cost.** The firewall that passes for a shorter route now passes for a shorter branch too.
