# A lossy router was named as one of its links

**Found by** an independent check of the verdicts, made by a model that wrote none of the code.

**How it showed.** A router with four links out dropped 5%. The verdict listed one link, with that neighbour's AS, and the other three were in no verdict.

**Causes.** There were three.

- A router needed a chance of 95% to be named, and an unseen link out of it always keeps about 5%. Short of that, any one of its links stood for it.
- Round trips cross a router twice, and one-way counts once. The flows that lost twice as much were set aside as a second fault, which left one link.
- A router with no siblings failed the test of direction, while one of its links [passed on hop counts](named-on-hop-counts.md).

**Fix.** A claim that starts at the likeliest router names the router, if several of its links out suffer. One-way losses count double before flows are set aside.
A router whose way out nothing shows is `undetermined`, and is the first candidate.

The same search found a rule that named a router with no siblings if its flows went on to eight areas. A twin that carries all their replies looks the same, so that rule is gone.

**Tests.** The scripts "a router whose links out each have siblings", "a router that round trips cross twice, and flows between agents once" and
"replies from all the neighbours of a router come home by its twin". All three failed before.

**Cost.** A router that every flow to its areas crosses, with no agent behind it, is not named. The reported case is one of those.

**Left.** A link may still be named first, or alone where the router's other links have few probes or its addresses are not joined. The loss shown for a router is that of a round trip.
