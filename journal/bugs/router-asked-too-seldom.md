# A name stayed a segment, since the router in it was asked too seldom

**Found by** two wall-clock tests that [failed by chance](../tests-that-fail-by-chance.md).

## A lone uplink

**How it showed.** 10% loss on a site's only uplink stayed a segment of two links for 52 s. Only the replies of the router between them remove the second link.

**Cause.** The streams of one order start together, so an agent asked that router on 24 flows in one volley. Eight lost replies in 48 had passed for a limit of 17 a second, with a burst of six.
The agent then sent five of each volley and dropped the rest: about 2 a second, of 14 ordered. So few could not refute the limit either.

**Fix.** An ordered hop probe waits for a ration of over four a second, and is not dropped. On that network, over seeds 60 to 159, the slowest single link came after 28 s, and before after 52. The next slowest took 21 s in both.

**Wrong guess.** That the planner cut the trial's eased pace a second time. Ordering more to make up for it mended the one seed by luck, and the router was asked hardly more.

**Test.** `TestARouterBehindLossIsAskedOnAllTheOrderedFlows`: 43% of the ordered probes gave a result, and now 82%.

**Left.** A volley also overruns a real limit's burst. A router that allows 10 a second was taken for one that allows 1, and gave 2.4. Starting the streams apart should mend that, but moves every run with a trial, and was not tried.

## A router that loses 15%

**How it showed.** On `three-transits`, `a-nyc` was named as a true segment through it in 4 s, and as a router only after 52 s or more in 3 runs of 60.

**Cause.** The traces that the fault draws take that router's 100 replies a second, so the first answers to the trial looked lost before it. They stayed in the counts for 30 s, and a named trial stops moving after 20.

**Fix.** A segment stays on trial for up to a minute while a router in it is likely, and its other flows suffer. Replies that were lost far more at a higher pace are then dropped from the counts.
Two of the three now take 20 and 30 s. But another run went from 42 s to over 45, so it is 2 of 60, and the gain is within chance.

**Test.** `TestALossyRouterThatLimitsItsRepliesIsNamed`.

**Cost.** Such a segment gets a trial's full probes for 60 s, and not 20.

**Left.** In one of the two, the trial had been at the router in its first seconds, and does not go back. In the other the rule `several` holds the name back.
A router that all flows cross, with no agent behind it, is `undetermined` within 8 s and [cannot be named](router-named-as-a-link.md).

## The scorer crashed on IPv6

Found on the way: scoring a verdict with no link against an IPv6 target walked from the agent's IPv4 address, and panicked. `TestADualStackAgentWalksToATargetOfItsOtherVersion`.
