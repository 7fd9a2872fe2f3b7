# A ticket is for the provider

**Problem.** The text that on-call staff paste to a provider had the operator's share of traffic, its sites and prefixes, the paths of flows through competitors, and the names of its other egresses.
It lacked what the provider needs most: the link's own near address. A router answers from the link that a probe came in on, so `near` lies on the link before.

The ticket is now made from a copy of the verdict that holds only the flows across the fault, and the rivals on those flows' paths. `--internal` gives the whole.
Filtering the verdict, and not the text, keeps one layout for both. Keeping the flows that go round the fault inside the same provider was weighed, but a stored verdict does not say whose each hop is.

The near end is given as the far address's mate, "if it is a /31". No trace shows a subnet's length, and the map, which might confirm the mate, is gone when an old verdict is explained. The API's `near` is unchanged.

## Left as it is

A window on a link still holds no segment that lists another link. Holding it would mute a fault on the next link for as long as the two are not told apart. [That was later changed](maintenance-windows.md#a-segment-across-the-link).
