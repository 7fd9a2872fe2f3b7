# A paused page, route changes, a dead host and three impacts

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
