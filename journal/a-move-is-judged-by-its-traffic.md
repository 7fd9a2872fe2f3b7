# A move is judged by its traffic, and by all that its route carries

**Problem.** Ten outside scripts on Linux routers showed `steer` making traffic worse, or leaving it on a fault. All had one of three gaps: an egress's probes stood for the traffic, a prefix stood alone, or the way that a prefix had left stood for the router's choice.
All ten, and two from a new tester, now pass. The rules were tried first in the seeded world of `internal/steer`, which now has a routing table with longest matches.

## What traffic says

| rule | result |
| --- | --- |
| Withdraw when traffic is no better than it was | Rejected by reading. Traffic is also no better while no router has the route, so every move would flap through a session's outage. |
| **Withdraw when it loses half as much again, or gets two thirds as much through** | The second half is for an old way that loses 70%, which no loss can pass by half. |
| Dead before and dead after | No worse, so it is not withdrawn. It goes on to a third egress if there is one. |

The controller is told whether any router listens, so a dry run takes no word from traffic.

## Nested prefixes

| option | why |
| --- | --- |
| Move the outer prefix only if every one inside gains | Safe, but one light prefix that the new provider cannot reach keeps a heavy one on the fault. It is what happens when a hold is not possible. |
| Announce the outer prefix in pieces, round the inner ones | Rejected by reading. The pieces are in no list, and would override the router's own more specific routes, which nothing probes. |
| **Hold the inner one on its present egress** | Only listed prefixes are announced. A hold would defeat the router's failover, so none is made on a dead way. |

## Where the router would send it now

No probe shows that for a moved prefix, and the controller takes no routes from the router.

| option | result |
| --- | --- |
| Go straight to any better egress that has a next hop | Kept. It needs no knowledge of the router, and ends the script's case. |
| Send the lightest prefix back once a minute, and read its traces | Built. It found the failover in under 9 s, but with no failover it put a prefix on a dead way, and failed `TestTheLesserHarmIsKept` on every seed. Taken out. |
| **Learn from prefixes that the router has moved by itself** | It takes three, since one may only have got its own route. It is blind while nearly all prefixes are moved, which stays a known issue. |

## Random days

`TestNoPrefixIsLongWorseOffOnRandomDays` plays 40 events a day: losses of 30% and 100%, lost routes, filters that only traffic meets, new weights and outages of the cluster, with a nested prefix and both caps. On 30 days no prefix was worse off than with no controller for over 10 s, and no cap was passed.
It has no light losses, which take longer to show, and no failovers. Such days have not been played on Linux routers.
