# A stopped agent made other sites lossy

**Found by** a tester (model-run), on Linux routers.

**How it showed.** After one agent was stopped, the other sites read `lossy` for two minutes, and healthy links gained thousands of losses. An agent that was cut off from the cluster for 55 s made its own site `lossy`.

**Cause.** Peers probe a reflector for 30 s more. Its host refuses about one probe a second, and only that one was left out. In the second case the cluster told the peers to stop answering, and could not tell the agent to stop asking.

**Fix** (`agent/absent.go`). Probes after a peer's last answer are left out for 5 s past each refusal. They are also left out if that answer came over 25 s after the cluster's last, until 30 s after contact is back.

**Considered, not built.** Reflectors could go on answering open sessions. They would then answer an agent whose credential was revoked.

**Tests.** `TestAStoppedReflectorMakesNoLossAndADeadWayDoes` and `TestAPeerThatIsToldToIgnoreACutOffAgentMakesNoLoss`.

**Cost.** If every way to a peer dies late in an outage of the cluster, its flows report nothing until 30 s after the outage. Flows to targets still do.

**Left.** A stopped agent behind a host firewall that sends no refusal looks like a dead host.
