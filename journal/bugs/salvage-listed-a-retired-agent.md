# Salvage listed a retired agent again

**Found by** a tester (a model), by reading, and then shown on two nodes.

**Cause.** Salvage brought back the agent's batches, and repeated only the retirements of sites.

**Fix.** It retires agents by the same rule: unless the agent has sent this history anything later, or the author is revoked.

**Test.** `TestSalvageKeepsAnAgentRetiredUnlessItHasReportedSince`.

**Cost.** A commit for each. If damage took the agent's last batch from the stray log, and the cluster has it, the agent stays listed.
