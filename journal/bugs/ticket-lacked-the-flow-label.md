# An IPv6 ticket lacked the flow label

- **Found by** a tester (a model), on Linux routers. Of 60 SYNs with a ticket's addresses and ports, 16 took the named branch, which is chance among four.
- **Cause.** Each flow has a random label, and routers hash it. The evidence did not carry it.
- **Fix.** A listed flow has `flow_label`, and tickets, pages and `paths` give it.
- **Tests:** `TestAListedFlowHasItsLabel`, `TestAnIPv6FlowIsGivenWithItsLabel`. No run sent packets with a ticket's label.
- **Cost.** None. Evidence from an earlier release has no label.
