# The wrong network was called

**Found by** independent checks (model-run), and [the journal](who-runs-a-router.md).

## Our own network came first

**Cause.** Owners were listed along the path, and a fault on an uplink starts at our own router.

**Fix.** In `owners`, which orders the cards and the calls, the network of the agents' addresses comes last. `asns` and `networks` keep their order.

**Tests.** `TestTheAgentsOwnNetworkIsCalledLast`, `TestTheFirstCallForAnUplinkIsToItsProvider`. **Cost.** None known.

## Wrong, with no doubt shown

**Cause.** Three rules guessed without saying so: for a router that leads into several other networks, one that leads into a transit, and one with a link in that no router before it could have numbered.

**Fix.** The first two name the other network as a doubt. The last takes that link's network to be the router's own.

| on 30 tiny networks, 4,386 addresses | wrong | with no doubt | in doubt |
| --- | --- | --- | --- |
| before | 264 | 107 | 726 |
| after | 225 | 53 | 819 |

The rules were written from these runs. **Tests.** `TestAGuessAtARoutersNetworkIsMarked`, and a tighter bound in `TestRoutersAreGivenToThoseWhoRunThem`.

**Left,** and expected to fail there. Behind 39 of the 53 nothing answers, so no other network can be offered, and 235 addresses in that position are right.
Most of the rest have links in and out that one neighbour numbered, just as that neighbour's own routers do.
