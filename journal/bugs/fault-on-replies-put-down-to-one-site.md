# A fault that replies cross was put down to the site that saw it

**Found by** a tester with real nodes and Alertmanager.

**How it showed.** A link towards six sites was named by the flows of a seventh to their agents. The page had that site's label, and a silence hid it. The six sites and their prefixes looked up as Healthy.

**Cause.** A census counts only traced crossings. Harm that was put down to the fault's replies raised its share, but added no site or prefix.

**Fix.** A place that only flows between agents cross leads to other sites, so it has no `site`, unless it is an uplink. The ends of its echoes that no census has are added to its impact, if at least three flows of one echo show them. While either holds, a look-up with no incident on its way out says that replies may cross that verdict. As with the [recount](impact-frozen-at-naming.md), only the verdict that goes out changes.

**Wrong guess.** On real nodes the first answer still had the label. A flow to an agent passes for one to a prefix until its first one-way result, so flows to any known agent are left out.

**Tests.** `TestAFaultOnTheWayOfRepliesIsNotOneSites`, `TestPathsWhoseRepliesMayCrossAFaultAreNotHealthy`.

**Cost.** No trace shows whose replies cross, so paths that the fault spares also lose their Healthy while it is open.

**Left.** The sites and prefixes of echoes are a sample. In a fleet with no targets, an uplink that fails both ways has no `site`.
