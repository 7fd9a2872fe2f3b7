# SYNs through gateways that keep state

**Problem.** Behind a plain Linux NAT, 150 ms from the targets, a healthy network showed 4% to 7% loss, and a true 5% was never named.
Conntrack deletes an entry whose first reply is a reset. The reply to any other probe of that flow then has no entry: a second reset, or a router's ICMP error.
If the NAT draws ports at random, each SYN also gets a new port, and so its own branch. The emulator's NAT does neither, so no test had shown it.

## Probes in flight together

| option | outcome |
| --- | --- |
| One SYN in flight for each flow, always | Under 10 probes a second at 100 ms, where a trial asks for 40, for every site. Reasoned, not built. |
| Open the entry again as each reset arrives | The agent steps every 20 ms, and replies in that gap are still dropped. Reasoned, not built. |
| Get a reset past conntrack as too old, so that the entry counts as answered and stays | From reading the kernel's source, this would keep the full rate and the port. It leans on one kernel's handling of odd segments, and does nothing for listeners or other makers' boxes. Not built. |
| Take turns until two SYNs sent together have both been answered (chosen) | Calm: 0 of 7,544 lost. The 5% was named in 4 s, behind a NAT and behind a filter. |

The test is made for each target, and only when a probe would overlap another, so a filter on one uplink is found too, and calm flows cost nothing. A pass lasts 5 s.
A probe that must wait is queued, not dropped: otherwise a flow's end-to-end orders keep it busy for ever, and its hop orders starve.

**Wrong guesses.** One failed pair first ended a pass. At 50% loss half of all pairs fail, so flows took turns just when a trial wanted them. It now takes three in a row.
I also held a SYN back for a hop's reply only where state was proved, and the seeded test lost a hop probe in the fourth second. It is held wherever no pair has passed.

## Ports that are drawn anew

The NAT restores everything that an ICMP error quotes, so the port cannot be read. The first idea, to run this test only where the pair fails, misses a NAT near its targets: there the first reset is back before the second SYN leaves.
What shows is the effect. One flow's hop past a balancer changes after a reset and never otherwise, where a per-packet balancer changes either way. Three changes, each followed by four answers that agree, decide it.
The agent then drops its map, and uses ping or UDP, whose entries last. The 5% was named in 4 to 6 s, with the NAT at the gateway or on the agent's own host.

A target that answers only TCP is still probed, with its hops from the balancer on withheld. Its loss opens a verdict, and is held against no branch.

## Labels that are drawn anew

Linux gives each SYN-ACK a new IPv6 flow label, so one flow's replies took all four ways back, and a calm network got a lasting delay verdict. The label is in the reply, so one change is proof, and the same fallback applies.
That passed the reproduction, whose targets answer ping. With only port 443 open the false verdict was back in 30 s.

| option for those | fault |
| --- | --- |
| Report the least of the last round trips | A real delay shows only a window later, and meanwhile the flow vouches for its links. |
| Report their mean or their largest | Both wander when one way is rare. |
| Report the least, unless the reply is slower than any way has been (chosen) | A delay smaller than the ways' spread shows only after up to 256 replies. |

Only the last was built. With it 80 calm seconds open nothing, and in `TestAChoiceAmongWaysIsNoDelayAndHidesNone` a delay of 40 ms shows from its first reply.

## What it cost

BENCH

Two tests with fixed seeds failed once the order of packets changed. Over 60 seeds the old agent failed them too, 8 and 3 times, so the causes were mended and the seeds kept.
A retrace kept a hop that it had no allowance to ask, though the flow had left it: 10 of 60 became 0. And a learnt reply limit was forgotten whole when answers passed it by its own margin, which cost 28 more false losses to learn again.

## The main job

MAIN

All three bugs are done in the first way: fixed, with tests on the emulator and on Linux routers.
