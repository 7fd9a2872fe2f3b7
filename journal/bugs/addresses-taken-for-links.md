# Wrong names from an address or a hole

| bug | way | how |
| --- | --- | --- |
| All probes take one parallel link, and all replies its twin. | 2 | Both are listed if traces the other way show a second link between the same routers. |
| A firewall and a rehash got a segment over two holes named, in 1 run of 240. | 1 | Flows that have never been answered since they moved count as a dead end, however long ago they moved. |
| A filter before the last router got its host named. | 2 | A dead host is named only if its last router answers on that host's own flows. The emulator has no such filter, so only a unit test shows it. |
| A gap of three hops hid a router that rations each asker. | 2, in part | If traces the other way show a router in a gap of several hops, it is asked again for 15 s. |
| Loss inside a router is named as its next link. | 3 | That link starts at the faulty router, so the name and its network are true. The test now asks that the claim hold the router. |

**The twin.** Two earlier tries failed for two reasons. The far router's addresses were not joined, but the other end of each neighbour's link gives them.
And .125 and .126 passed for a /30, in a block that is numbered in /31s. With no trace the other way, there is still no sign of the twin.

**The firewall.** The earlier fix asked that the flows had moved within 5 s of the onset, but a later trial has a later onset. The seed that showed it is now in the test, and 120 more were right.

**The recount was wrong** in "one hash picks a hidden parallel link and the link after it". It contradicted the faulty link itself, because the flows that suffer share the next address.
It now allows that where the verdict lists that next link too, and it is one of several between the same routers.

## Not done

Two equal faults at one router, and delay in a tunnel with no sign, look like one fault on the link before at every TTL. Covering them means that lost replies may never end a claim,
so no first link of a diamond's branch could be named alone. Both scripts are still expected to fail.

The two dead links of `TestKnownDeadLinksGetOthersNamed` did not show: 0 of 20 seeds at b632c0dd for the tunnel, and since then 0 of 36 for it and 0 of 16 for the mesh. No cause is known, so they stay listed.
