# A site read healthy while its refused flows lost everything

**Found by** an independent check (model-run), before release. A node was short of memory, and the map refused under half of an agent's flows.
400 of the site's 3,200 prefixes stopped answering, and the site and the network read `healthy`.

**Cause.** Refusals reached health only by way of freshness, and only once most of an agent's results were refused. Below that, health counted only what was on the map.
The release before answered such batches with 429, so taking every batch brought this in.

**Fix.** A shard notes each site that it refuses a live flow of for want of room, and keeps the note while results on unknown flows go on and the map stays full.
The note ends 2 minutes later. It is in the shard's snapshot and its report, so copies agree, and the solver puts it in the answer.
Such a site's traffic and the network are `partial` at best, and `sites_crowded` says why. Freshness, links and verdicts are as they were.

**Tests.** `TestASiteIsCrowdedWhileItProbesRefusedFlows`, `TestTheAnswerListsASiteWithAFewRefusedFlows`, `TestASiteWithRefusedFlowsIsNeverHealthy`.

**Cost.** One refused flow makes every prefix that the site probes `partial`, and that outlasts the shortage by 2 minutes. With room, nothing changes.
**Left.** A fault that only refused flows cross still gets no verdict. Flows that are refused from imported files mark no site.
