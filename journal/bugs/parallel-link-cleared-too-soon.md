# A faulty parallel link was left out of a claim

**Found by** the closed-loop runs on fresh seeds. A sweep and a script showed two more ways.

**How it showed.** Each time the far router answers from its link out, and the healthy twin was named.

| run | cause | fix |
| --- | --- | --- |
| `lab bench --loop --class plain --runs 1 --family mesh --seed 11041` | Half of the flows at one address suffered, and about a tenth at the other. That one was tried only at a half, and cleared. | `harmAcross` also tries half of the panel's share. |
| `lab sweep --noiseless --family clos --seed 9027 --only link:l122:r31` | One hash picked the link and the next. All of the panel suffered, so no parallel link was sought, though other flows at the address were well. | `evenOver` asks each link's own flows. |
| The script "one hash picks the link that a router answers by, and its next hop" | The two addresses led to different next hops, and looked like two routers. | An address whose flows suffer in the same share is listed too. |

**Tests.** `TestAParallelLinkIsNotClearedBecauseFewerOfItsFlowsSuffer`, `TestAnAddressThatSparesOtherFlowsMayHideAParallelLink`, and that script. It made a false claim on 2 seeds of 10 before, and on none of 16 after.

**What the last fix broke.** In a segment, a fault on the first link hurts the flows to every next router alike, and two claims in 30 runs grew vague.
Such routers now count toward a claim's width: `TestRoutersThatSufferFromAFaultEarlierInAClaimCountTowardItsWidth`.

**Tried and failed.** All probes may take one link and all replies its twin: `lab sweep --noiseless --family chain --seed 9143 --only link:l63:r35`. The harm is then even.
Listing the links that traces show only the other way, for even harm too, mended neither that case nor a script of it. In the case, the two links' addresses pass for one /30.
In the script, nothing joins the far router's addresses. The script "all probes take one parallel link, and all replies its twin" is an expected failure.

**Cost.** See [what these fixes cost together](false-claims-on-fresh-seeds.md).
