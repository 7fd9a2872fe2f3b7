# An agent's egresses overran a host's reply limit, and made loss

**Found by** an outside tester (a model), on Linux hosts that answer only UDP.

**How it showed.** With two egresses, a third of the probes to healthy hosts counted as lost. An agent with no cluster also sent a target 3.3 packets a second, where 2 are promised.

**Cause.** Each egress is a core with its own model of the host's limit, and its own rates for when there is no plan. The host sees one asker.

**Fix.** The cores share what has been asked of a target and what it has answered, and the rates with no plan are divided as the agent's own rate is.
One shared model was rejected by reading. Behind a NAT for each provider the host sees several askers, so their answers together would pass for a host with no limit, and the misses of two that share an address would count as loss again. So the common bucket only lowers what is owed, and each core learns alone that a host gives more.

**Tests.** `TestEgressesMakeNoLossAtHostsThatRationTheirErrors`, which lost 625 of 56,504 before, and `TestAnAgentWithNoClusterKeepsToItsRateForATargetByAllItsWaysOut`.

**Cost.** Such a host gives one result a second for all ways out together, even where it would have given each its own. Routers' limits are still kept apart: a miss there is a hole in a trace, and no loss.
