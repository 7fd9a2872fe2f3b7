# Steering by BGP: a move is a lease

## The problem

The example controller followed three rules: move for a name, move back when it clears, and change nothing while reads are refused. On Linux routers that turned 3% loss into 100%: the second provider lost its route, the first verdict was still open, and the traffic stayed.
It also kept its routes in the kernel and its memory of them in a file, so a link that flapped left the two at odds.

Each rule assumed that a move stays good. So the new controller assumes the opposite: every second's probes must renew it.

## What it reads

| option | why |
| --- | --- |
| `affected` and its alternatives, as the example did | Rejected by reading. Its loss is a mean over 30 s, from a look that may be 10 s old, so it cannot show a change in 10 s. A page costs about 1 s of the shards' time at full size, for each verdict and site. It has no rows where no link has a name, as for a dead provider. |
| The routers' own tables, by BGP or BMP | They show a withdrawn route, but not a black hole behind one that stands. GoBGP would hold every table in memory. Not built. |
| **One site's counts by prefix and egress, in three windows** | It reads only that site's flows, so the list's length does not matter. Verdicts only label the flows that cross them. |

The price is reach. A prefix that the new egress does not probe cannot be seen to lose its route, so it is never moved, where the example took a neighbour's word. An egress probes its agent's heaviest prefixes.

## While reads are refused

| option | worst case |
| --- | --- |
| Keep the moves | A black hole of our own making, for as long as the cluster is away. A move may be the very thing that cut the site off from it. |
| **Withdraw after 7 s** | The fault that the operator would have had with no controller. |

The same choice gives no graceful restart, no saved state, and a hold time of 6 s. With 9 s a frozen controller's routes went after up to 9.3 s, which left no slack.
A controller whose output blocks would keep its sessions and stop watching, so it exits.

## Deciding on few probes

An egress sends a light prefix 1 to 3 probes a second. So prefixes behind one last router share counts, and all moves between two egresses are also weighed together.

To prove the new way worse than the old takes too long: 6% against 3% gives about 3 nats in 7 s. But nothing is lost by leaving a way that is only as good. So the test is that the new way is no longer good, which the same probes show with about 20 nats, and that it is not plainly better.

Seeded runs and Linux found these, in order:

| what went wrong | change |
| --- | --- |
| With the old way dead and the new losing 30%, 9 runs of 10 sent some prefix back into the hole, on an unlucky few probes. | No loss is worse than a way that gives no answers. |
| With 10% on both ways, 9 runs of 10 moved something within five minutes. A lucky prefix had left its neighbours' pool at 6 nats. | Leaving a pool, and moving on loss alone, take 12 nats. 1 run of 100 still moves, to a way that is no worse. |
| On Linux a prefix went back to a way that lost 40%, 11 s after leaving it. Its window still held the calm before. | A way is judged by the worse of its windows, and one that has failed a prefix is barred for 30 s. |
| After five moves in 20 s, a restarted controller left 1 to 6 of 16 prefixes on the fault, in 3 runs of 3. Their traces no longer showed the uplink, probably since the map hides the hops of a flow that moves so often. The silences below played a part. | Lossy traffic is taken to leave by the only egress that suffers too. |

## On generated networks

The seeded runs had independent losses, and the Linux network has clean hosts. A dry run at every site of two generated networks, with 5% loss just past one uplink, showed what both had hidden.

| rules | moves in 70 calm seconds | `internet`: traffic with a clear way that is on it after 30 s | moved for nothing, against that traffic |
| --- | --- | --- | --- |
| As above | 13 | 87% | 0% |
| **Loss alone needs three prefixes as witnesses, or 30 s and the old egress's word** | 0 | 88% | 315% |
| **That, and the traffic that crosses a verdict must feel it** | 0 | 87% | 0.2% |

The calm moves were of single hosts that lose in bursts, such as those that ration their answers. Two ways probe them at different moments, so one looks surely better.
The second row had other dice, as it also had the agent's probes from the next section. There, flows of four other sites were taken to cross the named link, which they did not. It was not the witnesses' doing, and those dice were not tried again with the third rule.

Asking each witness to be sure was too slow on crowded Linux routers: 0 lost of 124 against 10% is only about 9 nats, and 4 of 16 prefixes missed the 20 s. So the lossy prefixes also count together, and once a pair of egresses has its witnesses, each further prefix needs little proof.

On `mesh`, under 1% of the hurt traffic moved. The egress probed most hurt prefixes too seldom, and the heaviest was never a candidate; we did not find why.
The next step is for the planner to give an egress's rate to the prefixes that a verdict hurts.

## An egress fell silent just when it mattered

During an incident, the new egress sent some prefixes nothing for 8 s or more. These are four emulated runs with a 10% fault and repeated moves, as looks at one prefix's last 8 s, out of 17,984.
The last column is from `TestAnEgressAloneKeepsNarrowsAndClearsAName`.

| change | no probe | under 3 | segments that stay wide |
| --- | --- | --- | --- |
| None | 249 | 948 | 3 of 8 |
| A floor under each target's planned rate | 141 | 671 | |
| That, and the agent probes any silent target ahead of its orders | 95 | 678 | 9 of 11 |
| The same, at the priority of traces | 142 | 635 | |
| **A floor under the egress's lease on a full target** | 22 | 164 | 3 of 8 |
| That, and the agent's probes ahead of its orders | 0 | 0 | 9 of 13 |
| That, but behind its orders | 4 | 25 | 8 of 12 |

Our first guess was that orders and traces took all of the egress's rate. That was the smaller cause. The larger was the target's cap, which is shared in proportion to wants: the egress got 0.3 probes a second, and one trace then put it 9 s in debt.
The agent's own probes close the rest, but names then narrow more slowly, even when orders go first. 924c6b18 has that design.

On Linux, one move in about 30 still silenced both egresses for 8 s, and was withdrawn for it. So the traffic's own probes, which by then take the new way, may stand in for up to 30 s.
The same pause held up IPv6 prefixes, which had no verdict yet, past 20 s once IPv4's had moved. Prefixes that follow witnesses now skip the 6 s of waiting.

It also hid a second fault: the new way lost 40%, the egress sent two prefixes 5 probes in 8 s, and they stayed past 10 s. Traffic had lost 33 probes of 67. So its own loss now ends a move too.

## The rest of the pause, and why it stays

Even then, one run in four on Linux left a prefix past 10 s on a way that lost 40%. Counting each packet of an emulated egress by its purpose showed the pause's cause.
Orders and loans may take three quarters of its 83 packets a second. Ordered traces and the witnesses of lost probes are outside that budget, and take the rest. Steady probes come last, and for seconds got no turn. Leases were not short, and the new way's flows were not in doubt.

b178558b gave steady probes a part of the rate before all else. The second column is from six emulated moves, as looks at a prefix whose new way had no probe in 4 s, out of about 1,700.
The last two are for 10% loss on a link that only egresses cross, with 50 packets a second each.

| reserved | silent looks | median time to the name | not named in 45 s |
| --- | --- | --- | --- |
| **Nothing** | 34 | 16 s | 1 of 24 |
| An eighth | | 18 s | 4 of 24 |
| A fifth | | 20 s | 2 of 12 |
| A quarter | 0 | 20 s | 1 of 12 |

The samples are small, but all lean one way, and a test of that name failed. So the reserve was taken out, once the late withdrawals proved to have a cause in the controller.

The first prefixes went back after 2 to 3 s. But each took its losses out of the pool that the others were judged by, so the last few had to prove the fault alone, during the pause.
Now they stay in the pool for 30 s, if they are behind three last routers and do not surely lose more than the rest.

| on Linux | runs | seconds until all 16 are back |
| --- | --- | --- |
| Before | 4 | 2.8, 3.0, 5.8, and over 10 |
| The pool keeps them, and a quarter is reserved | 10 | 2.8 to 5.6 |
| **The pool keeps them** | 12 | 2.5 to 5.9 |

A black hole takes 6 to 7 s either way, since its probes show as lost only after about 5 s.

These runs also found sound moves withdrawn after a second. The move had recorded 4.6% loss, thinned by the calm before a 10% fault, and flows that had yet to be traced again showed 7.9% of the old way's.
So traffic's own loss now counts only in windows that began after the move.

## Exchanges

An exchange's probes fall through to the main table where it has no route. It then seemed to take the transit's way, and the transit its way, so both were astray.
A list of each egress's routes would have settled it, but operators would have had to keep it. Traces suffice: at some hop the exchange has addresses of its own for some destinations and shared ones for the rest, and the transit reaches the first kind by the shared ones.
Two egresses on one way differ only where their destinations do, and a hash reaches one destination both ways, so those are still astray.

## GoBGP

Version 4 was tried first. 4.9 and 4.13 do not compile with the `bart` that the lists use, so it is 3.37. The program grows from 53 to 64 MB, and the agent's not at all.

Its reader of MRT refuses a whole dump if one attribute's flags are wrong, and BIRD leaves them unset where a filter wrote the attribute. So `mrtdump` steps over the attributes itself, and has GoBGP decode only headers and AS paths.
