# A firewall's resets of padded SYNs counted as answers

**Found by** a tester (model-run), on Linux routers.

**How it showed.** A router reset each SYN that bore data. Large flows then looked well across a dead link, which got no name, and a named MTU hole was `cleared` in 4 s.

**Cause.** A nearer answer only had its flow traced again. Traces are small, so they reached the target, and nothing was challenged. The reset also passed for proof that the path carries padding.

**Fix** (`agent/padwall.go`). A flow's small and padded probes take the same ways. A padded one's answer is a refusal if it comes from a distance that no small one's has, both before and after a small probe of that flow is answered.

**Test.** `TestAFirewallsResetsOfPaddedSYNsAreNoAnswers`.

**Cost.** No packets. A new distance among ways back that are balanced per packet can cost a padded probe or two, until a small one takes it too.

**Left.** Such a firewall is still believed if its answers have the target's own distance. [Fixed since](firewalls-that-passed-a-challenge.md).
