# An idle bridge's address ended all one-way flows

**Found by** a tester (model-run). Each host had Docker's 172.17.0.1, and each agent forbade 172.16.0.0/12. No agent probed another.

**Cause.** A pair was refused if the reflector shunned any of the caller's addresses.

**Fix** (`planner/peers.go`). Only the caller's first address of that IP version counts, which is the one that its host prefers.

**Test.** `TestAForbiddenIdleAddressEndsNoOneWayFlows`.

**Cost.** A caller that reaches one peer from a later address is paired with it even if that address is forbidden. New flows then get no answer and are dropped, but flows from before the ban count as lost.
