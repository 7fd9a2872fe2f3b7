# Healthy while nothing was watched

**Found by** two outside testers.

**How it showed.** After agents restarted at a full node, a link lost 30% and the network read `healthy`. So did a dead uplink, whose agent had a new `--site` that its credential did not allow.

**Cause.** Only the batches that defined flows were refused. The rest were acknowledged, and that kept their sites fresh, though no shard could place one result.

**Fix.** A cut says which sites are expected. Each is as fresh as the newest result that its shard has placed, and one that the shard has never heard of is behind. An agent whose hello is denied keeps its other batches.

**Tests.** `TestASiteIsFreshOnlyByResultsThatAreOnTheMap`, `TestAFewWatchedFlowsAmongManyRefusedKeepNoSiteFresh` and `TestResultsAreKeptWhileTheirHelloIsDenied`.

**Cost.** The sites of a shard that starts afresh are behind until their agents have stated their flows again.

A first try asked only the site's own shard. An agent that changes its site without restarting stays on its old shard, so its new site was behind (`TestOneAgentSpeaksForOneSite`). Shards now report such visitors too.
