# A peer on an agent's own list saw only loss

**Found by** an independent check (model-run).

**How it showed.** An agent restarted with a peer in its own `--forbidden`. It rightly answered that peer no more, and the peer's flows to it counted as lost for good.

**Cause.** The cluster pairs agents, and was never told an agent's own list.

**Fix.** An agent's hello lists the callers that its list forbids, and goes out as soon as they change. The cluster pairs no agent with one that may not answer it.
The rest of the list stays on the host. A batch with such a hello has version 2, and all others keep version 1.

**Tests.** `TestAnAgentSaysAtOnceWhichCallersItsOwnListForbids` and `TestNoAgentIsSentToAPeerThatMayNotAnswerIt`. `TestAPeerOnAnAgentsOwnListGetsNoPacketAndNoVerdict` runs agents and engine together: without the fix, peers send 2,730 more probes.
They replace an expected failure that asked for no lost probe at all, with no cluster. Nothing could meet that, since no packet may go to the peer.

**Cost.** Probes are still lost until the peer's next plan, as in any restart. An older node refuses a batch of version 2.

**Not chosen.** The agent could say that it reflects for no one. That needs no new version, but costs all its other callers their one-way counts.
