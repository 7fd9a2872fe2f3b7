# A restart during an outage lost a reroute

**Found by** an outside tester, with `restart-in-an-outage-loses-a-reroute.py` and the recorder's `totals.py`.

**How it showed.** Agents restarted while the cluster was away, and a branch went down. Afterwards the dead link read `healthy`, and went on counting probes.
A tester found the same probes in the series an hour before they were sent.

**Causes.** There were two.

1. A batch of unproved age was dated an hour before its arrival, so that nothing would weigh it. One number did two jobs: it said how far evidence may be trusted, and where it lies among other evidence. The traces were so older than the flow's last one, and moved nothing. Each batch also got its own shift, which was the known issue of a batch that stays unplaced if it comes 30 s before its trace.
2. A trace that overtook its flow's definition was dropped, while results waited for theirs. The property test found this after the first cause was fixed: 47 seeds of 600, and 4 cases of 40 in `totals.py`.

**Fix.** The state also presumes a date for such a batch, by the offset that its agent last proved or that its request proves. That date orders traces and places probes. The results enter no ring and no news, and the traces leave `Traced` as it was, so they still convict nothing and make nothing fresh.
If the request seems over 2 s late, its probes span both stories, and are unplaced if the flow moved in between; the agent is then asked for its paths. Traces now wait for their definitions.

**Considered.** Only asking the agent to restate. That mends the map, but leaves the outage's probes on the old path.

**Test.** `TestAnAgentsProbesCountWhereTheyWentInAnyOrder`.

**Cost.** A field in a checkpoint's entries, and up to 32,768 waiting traces in a shard. Round trips of unproved age no longer teach a flow its baseline.
