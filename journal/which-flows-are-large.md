# Which flows are large

**Problem.** Every probe was a 40-byte SYN. On Linux routers, a branch with an MTU hole lost a quarter of all real datagrams, and Hopscope read "Healthy". So did bit errors, and loss of one class or of UDP. The bug is fixed, with tests that fail without the fix.

## What a large probe is

| option | outcome |
| --- | --- |
| A TCP SYN with zeros after it | Chosen. It hashes as the small one does, passes stateful gateways, and its reply is 40 bytes. |
| A padded ACK, which looks more like traffic | Not built. Stateful firewalls drop it. |
| A padded ping, or a padded STAMP probe | Not built. The reply is large too, so a way back that says "fragmentation needed" to the far host would give us fragments or silence, and we would report loss. |

Small replies turned out to matter most. If large flows suffer and small ones across the same place do not, no way back can be the cause. That names a link with no siblings and no agent behind it, which a plain fault there cannot be.

Only results are padded. A trace is small, so it reaches the target across a hole, and none of the trouble with dead ends arises. The probe that tells loss from delay is small too, so a hole's losses are reported at once, where a dead link's wait 5 s. On Linux routers a hole is named in 2 to 3 s, and a dead class in 7.

A reset acknowledges the padding and a Linux listener does not, so a reply's number is tried both ways. Putting the probe's id in the high half of the sequence number would have been simpler, but successive SYNs must stay inside a listener's window.

## Which flows

`lab bench --loop --class large-only --runs 12 --seed 73300001`: 51 faults that drop 3% of large packets only, with 48 agents. Commit e7b60c99 has all the ways to choose, behind `KINDS_DESIGN`. The share of probes was measured on two calm networks.

| design | large probes | named in 90 s | in 30 s | in 15 s | median |
| --- | --- | --- | --- | --- | --- |
| A quarter at random, with one meter for all of a link's probes | 27% to 28% | 21 | 16 | 10 | a miss |
| The same, with a meter for large probes alone | 27% to 28% | 37 | 26 | 17 | 29 s |
| Half at random, with that meter | 41% to 45% | 39 | 36 | 27 | 13 s |
| The first flow across each link and 15% of the rest, with that meter | 32% to 37% | 41 | 35 | 25 | 15 s |

No design gave false blame. The last was chosen: it is as good as half, on a fifth fewer bytes. It then got a cap of a third, since an agent with many targets and few flows would find a new link on every flow, and pad them all.

Not built:

- **Every flow large.** It costs 8 Mbit/s an agent, and leaves no small flows to show that size is the cause or that a target is only picky.
- **A large twin of every flow, on the same ports.** It is the cleanest comparison, but doubles the map, and the cluster's cost follows the map's size.

## A path that never carried large packets

A new flow is padded only after one of three padded probes has been answered. A sibling of a dead flow skips that if each of its links has carried padding before, or no sibling could ever cross a new hole.

**What failed: keeping silent about flows that move onto such a path.** We tried three ways to retire them, on two written networks.

| way | outcome |
| --- | --- |
| Retire a flow that is dead after a move | The link was named first. Small probes had made the flow look alive, and slow flows take long to count as dead. |
| Prove the new path within the retrace | Named on 7 runs of 8. Paths also change by withdrawn and filled hops. |
| Leave out a moved flow's results until it is proved | Silent where a quarter of the flows moved, but named on 5 seeds of 6 where all did: the losses before the retrace were enough. |

Each of those names was right, and real traffic had been moved into the hole too. So all three ways were deleted. A flow that worked and now does not is evidence, as it is for a link that was always dead.

## Found on the way

Without a plan, flows to one target have one rate and keep their order, so a full allowance refused the same flow every time: one got no probe for ten minutes. Drifting each turn cured it but broke the schedule's exact counts. A flow that missed its turn now goes first.
