# Flows that were open at a move stayed dead behind `snat`

- **Found by** an outside tester, at 636a9491, on Linux routers. A minute after traffic had left a lossy provider, a third of the site's probes were lost, while new connections worked. The history was charged with it.
- **Cause.** A flow whose last SYN was lost has an open entry in the router's NAT, with the old provider's address. Its next SYNs leave by the new provider with that address, and are dropped. `masquerade` forgets an entry whose interface changes, and `snat` does not. On the kernel that we ran, the entry lapses after two minutes.
- **Fix** (`endOldTranslation` in `agent/egress.go`). An agent with egresses and a private address sends a reset before each SYN on a dead flow. That ends the entry, and the flow keeps its ports, so a verdict keeps its witnesses.
- **Test:** `TestFlowsThatKeepAnOldTranslationAtAMoveComeBack`, with a model of the NAT. The figures below are from Linux, and are in no test.

| 50 to 70 s after the move | runs | dropped by the new provider | the site's loss |
| --- | --- | --- | --- |
| Before | 6 | 491 to 3,356 | 18% to 35% |
| A reset with the last SYN's sequence number | 1 | 858 | 5.6% |
| **A reset with the number 0** | 7 | 0, and once 26 | 0.7% to 1.0% |
| `masquerade` | 1 | 0 | 0.8% |

The loss that is left is that of the egress which still probes the lossy provider.

**Wrong guess.** The exact number seemed the safe one. A padded SYN moves the entry's window on by its padding, so Linux passed over that reset, and the large flows stayed dead. It takes 0 for any SYN that is unanswered.

**Not built.** Ending the dead flows would work behind any NAT, and for ping and UDP too. But the agent cannot tell them from the flows that a real black hole kills, which must stay.

**Cost.** Such an agent's dead flows take two packets of its rate for each probe. In five runs each, traffic moved 9 to 16 s after the fault before the change, and 9 to 15 s after it. Two other runs with a reset waited 37 and 65 s for a name, and we did not find why.
No generated network gives its agents a private address, so no run in virtual time changes.
