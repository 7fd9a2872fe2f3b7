# A paused page, route changes, a dead host and wrong impacts

Each is done in the first way: fixed, with a test that fails without the fix.

## A paused page stayed green for a minute

The style already hid green after 8 s, and a test in Chromium passed. On the wall clock the page was still green at 11 s.

**My wrong guess** was that Chromium lets an idle page sleep through a change of visibility, and the commit that first changed the style says so. Collapsing the box made the new test pass, but the screenshot had a green speck where the box had been. So the animation had run, and only `visibility` had not changed.

**The cause** is rounding. An animation of 1 ms after 8 s finishes at a progress of 0.9999999999994, and `visibility` counts as visible anywhere short of the end. After 4 s it finishes at exactly 1. The old test wound the clock forward by script, which hid this.
The animations now use `step-start`. A paused page also says after 8 s that the state is unknown. `TestAPageThatIsNotUpdatedStopsBeingGreen` now waits on the wall clock and looks at pixels.

## Route changes where there were none

One agent that lost 64% of its probes put route changes on about 100 links in a minute. It withdraws hops that stop answering, a withdrawn hop renews the path, and every link that differed was marked, holes included.
A change now needs another router at some hop, or another length. Inference still treats the path as new. Test: `TestOnlyAnotherRouterShowsARouteChange`.

## A dead host's neighbour in red

Destinations behind one router were one node, labelled with the first of them. Marked ones now have their own. Test: `TestADeadHostIsMarkedAndItsNeighbourIsNot`.

## Impact

| what showed | cause | test |
| --- | --- | --- |
| 51 s after imports stopped, 6% of traffic became 100%. | A census counts a recorded flow for minutes, but the divisor counted only flows with a rate. | `TestAnImpactStandsStillOnceImportsStop` |
| A sick site hurt up to 37 of 32 listed prefixes, in 11 runs of 12. | The other sites' agents were counted by their /24s. The solver files harm by those, so they are taken out only of the verdict that goes out. | `TestAnImpactIsNoMoreThanItsSiteHas` |
| A fault on a site's way in, on 9% of traffic, was named with 0 and ended as "under 0.001%". So it was only a warning. | No flow to a prefix is traced across a way in, so the census finds no traffic. An echo's share counted only while its trial lasted. | `TestAFaultOnASitesWayInCountsTheTrafficWhoseRepliesCrossIt` |
| A new fault paged twice, first as one site's and then as five. | Until the census is back, sites came from the panel, which held one site's flows by chance. Gauges know the shards whose traffic crosses, and each shard has sites of its own. Two sites in one shard can still pass for one. | `TestGaugesStandInForACensus` |

For the way in I tried three figures. The truth comes from the emulator's routes.

| figure | true 9.0%: first, last | true 5.0%, replies by another provider: first, last |
| --- | --- | --- |
| As it was | 0, 0 | 0, 5.1% |
| The larger of that and the opposite link's traffic | 9.8%, 11% | 25%, 23% |
| **The opposite link's traffic, until an echo is measured; then the largest echo** | 9.8%, 7.9% | 25%, 6.3% |

The first figure can be five times too high where routes are asymmetric. That pages for a fault which should page, where 0 did not. If neither figure exists, the words are "an unknown share".
