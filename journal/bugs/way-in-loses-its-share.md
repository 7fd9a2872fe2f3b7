# A fault on a site's only way in lost its share of traffic

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** The share fell from the true 17% to between 2% and 6% while nothing changed.

**Cause.** The traffic that leaves by the link stood in only until an echo was measured, and an echo is one suspect's flows.

**Fix.** Fixed where the link is the site's only way out and in: all replies then cross it. Keeping that figure everywhere is five times too high where replies come back by other providers. Reading the hurt part from the gauge of the way out failed too: it showed 0.75% for a loss of 5%, since flows between agents make up most of its probes.

**Test.** `TestAFaultOnASitesOnlyWayInKeepsItsShareOfTraffic`. The least figure was 0.2 to 0.27 of the truth on 7 seeds of 8, and is over 0.68 on all of 20.

**Cost.** None seen.

**Still open.** A site with several ways in gets the largest echo's share, 0.25 to 0.37 of the truth on three seeds: `TestKnownAFaultOnOneOfTwoWaysInLosesItsShareOfTraffic`. A third try summed each lost steady probe for the traffic that it stands for. That reached 0.8 of the truth after a minute, but gave 0.4 in the first 30 s, so the least figure hardly rose. It was taken out.
