# IPv6 that came after the start was never probed

**Found by** a tester (model-run). A host got its IPv6 address 5 s after its agent started, and a later outage of IPv6 had no verdict.

**Cause.** The agent listed its addresses once, and the cluster deals targets by that list.

**Fix** (`announceNew` in `agent/renumber.go`). It lists them every 2 s, and sends a hello when the host prefers one that the cluster has not heard of.

**Test.** `TestAnAddressThatComesLateIsAnnounced`.

**Cost.** One listing of the host's addresses every 2 s.
