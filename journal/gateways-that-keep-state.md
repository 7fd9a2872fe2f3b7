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

`lab bench --loop --class plain --runs 48 --seed 771000`, 194 faults. The second build also has the changes to [leaving probes out](leaving-probes-out.md) and to [challenges](who-answered.md), but not the last corrections to them.

| | named in 90 s | one link where it allows | no verdict in 30 s | false blame | median |
| --- | --- | --- | --- | --- | --- |
| before | 72.7% | 58.7% | 26 | 0 | 9.3 s |
| after | 72.7% | 60.3% | 33 | 0 | 9.1 s |

The rise from 26 to 33 was not looked into, and may be chance. Behind a NAT, auxiliary probes of all kinds were 0.25% of those sent.

Two tests with fixed seeds failed once the order of packets changed. Over 60 seeds the old agent failed them too, 8 and 3 times, so the causes were mended and the seeds kept.
A retrace kept a hop that it had no allowance to ask, though the flow had left it: 10 of 60 became 0. And a learnt reply limit was forgotten whole when answers passed it by its own margin, which cost 28 more false losses to learn again.

## The main job

`TestFaultsAreNamedFromStallingHostsBehindNATs -calm 9m20s`: three nodes, and three agents that are paused for 0.6 s in about every 4, behind Linux NATs, 100 ms from 16 targets.
Ten calm minutes, then 3% loss on one branch, then an MTU hole on another. It had three cores of a machine at a load of 100 to 200. These are all the full runs that started.

| run | outcome | what was done |
| --- | --- | --- |
| 1 to 5 | A delay verdict in the calm, after 40 to 200 s: 5 to 290 ms, with the lab's slow link among its suspects. | That link was late with 1% to 2% of packets, where it was counted. See below. |
| 6 and 7 | Calm, with 0 of 164,369 and 0 of 160,759 lost. 3% named in 9.7 and 4.5 s. The hole was not named in 30 s. | Two faults in the solver. See below. |
| 8 | One agent was gone after about 30 s, with nothing in its log. Its site was rightly listed as behind. | The cause was not found. It looked like a SIGKILL from outside. |
| 9 | Calm, with 0 of 165,607 lost. 3% named in 6.9 s, and the hole in 2.4 s. | This is the one full run that passed. Four short ones beside it named the 3% in 10 to 17 s, and the hole in 3 to 5 s. |

**The lab's own delay.** The slow link was a goroutine in the test. A nice value did not help, since it ranks a thread only within its session. Nor did a real-time thread, or turning the collector off.
A real-time Python loop on the same cores was never 11 ms late, which pointed at Go's scheduler: it takes its processor from any goroutine that has run for 10 ms, and an ordinary, starved thread has to give it back.
The link is now a real-time process. About 0.2% of its packets are still over 2 ms late, and no delay verdict has opened since. That the earlier verdicts were true is likely, not proved.

**The hole.** Its padded flows were taken for flows that end at a router, though their small traces get through. With that mended, a script on the emulator showed the second fault in 4 seeds of 8:
the first claims on the two branches shared a link, so the hole joined the lighter fault's verdict and was never shown. A finding on another kind of packet, and of another size, now gets a verdict of its own (`sizes.txt`).
The test had accepted any verdict that listed the hole's link for a moment, so some of its early passes may have been that merge. It now wants both named at once, by two verdicts.

All three bugs are done in the first way: fixed, with tests on the emulator and on Linux routers. a0bae613 fails those on Linux, but for the one with listeners behind a NAT.
