# Probes across a hole were missing from links' totals, and not unplaced

**Found by** a tester (a model), who saw an uplink's totals up to 12% short of its series after agents had restarted during an outage. That script is lost, so this is the cause that the emulator shows for the same symptom.

**Cause.** Neither the restart nor the outage is needed. A gateway that limits its replies leaves a hole in most new flows' traces, for tens of seconds. Their probes counted on the step across the hole, which `links` does not even list when it starts at the agent.
When the hole was filled, they stayed there. The path passed for whole, so nothing was unplaced. A hole further on did the same to its links.

**Fix.** A path is not whole while one of its links skips a router that the shard's other traces show, so those probes are unplaced.

**Tests.** `TestProbesAcrossAHoleAreUnplaced`, and `TestAnUplinkBehindASlowGatewayLacksNoMoreThanIsUnplaced` with `-totals-runs 20`. Before, the uplink had 6 to 7% of the probes on each seed, and none was unplaced. After, the two add up on all.

I also held the listed links into routers that answer from the link in to the emulator's true paths, on 20 `tiny` networks with four faults and a restart during an outage.

| | before | after |
| --- | --- | --- |
| runs in which a link lacks more than is unplaced | 20 | 0 |
| what all links lack, of what crossed them | 2 to 25% | 0.4 to 22% |
| probes that are unplaced | under 1% | 1 to 45% |

**Cost.** `results_unplaced` is now large wherever routers limit their replies, so it bounds a link's error only loosely. Each cut adds up the flows with such holes: about 8% of a shard's cut on those networks, and not measured on a large one.

**Half of the first fix was taken back.** It also gave a flow's probes to the fuller path once a trace filled the hole. A second tester rerouted a flow from a silent router onto one that answers, and a healthy link then showed 1,800 losses that it never carried.
The table above was measured with that half in, so more probes are unplaced now. The same tester found that a late trace took other flows' probes off the count, since a hole's router can become known between a credit and its debit. A debit now takes nothing off for a hole, so the count can be too high, but not too low by that.

**Tried.** To leave the probes owed until the last hole is filled places more of them. But the solver's baselines read what a flow owes, so every run changed. As it is, all 20 runs sent exactly as many probes as before.
To call every hole unplaced would be complete, but a site with a silent gateway would then have no placed probe at all.

**Still open.** A shard knows only its own sites' traces, and a hole at a path's end is no link. `TestKnownProbesAcrossAHoleThatOnlyOtherSitesFillAreNotUnplaced` shows the first. Probes that leave a hole before any trace has shown its router are not unplaced either.
