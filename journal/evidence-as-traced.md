# Only evidence that needs no guess removes a link

**Problem.** Healthy links were still named before tunnels, after diamonds and among parallel links, and [two sets of guards](bounding-a-claim.md) had not stopped that.
We printed, for each false finding, every router's vote for every rival, and each group of flows beside the fault that it truly crossed.
In nearly all, the faulty link had been removed by a guess that was counted as a measurement.

| the guess | the rule now | runs with a false claim |
| --- | --- | --- |
| Two addresses are one router's. Routers whose links meet in a hidden tunnel pass for one. | `own-flows`: only flows that show a link's own two addresses clear it, unless the other end of its /31 is on that router. | Branches into one tunnel: 4 of 4, then 4 of 8 |
| How far a reply goes on along the path. Several routers *before* the fault each gave up to 7 nats to the last link within their guessed reach. | `onward-replies`: such replies speak alike for all later places. | The same network: 4 of 8, then 0 of 12 |
| An address picks among parallel links. That of a link out does not. | `all-members`: all are listed if the router answers from its link out, or two addresses suffer. | Two scripts in `members.txt`: most seeds, then 0 of 8 and 0 of 6 |
| A router whose replies come back is before the fault. Of fourteen unjoined addresses, some answered mostly spared flows. | In `lost-replies`: they clear nothing if together they plainly lose. | Faults on most branches of a diamond: 3 of 12, then 0 of 12 |
| Steps with no address in common are one link. | In `rivals-left`: no such claim is made. | Chain 66013: 2 of 4, then 1 of 8 |
| A target lies behind the last router. It may be an address of the next one. | A lone target that suffers may cross the next link. | One outside fault: 2 of 4, then 0 of 8 |
| A probe between agents does not overtake the one before. | They leave at least 10 ms apart. | `jitter.txt`: 3 of 4, then 0 of 4 |

The last is a plain bug (way 1): 25% loss one way showed as 1.6% the other way. It vanished with the links' jitter set to 0. The others widen or wait (way 2).

Four smaller changes were measured only together, on two cut-down copies of an outside network: 5 runs of 16, then 0 of 16, though the later runs ended 35 s after the onset and the earlier ones did not.
A seeming fork is never removed by lost replies. `several` also checks even claims. A way through a hole that rests on a join waits. Flows with a hole at a router do not hide that it is the common one.
A hole before an address that follows a limited router now waits for that router, which had one false claim behind it and no figure.

With all of this, one whole run each of the two outside workloads, 71 faults, had no false claim. They had three at 47072852. Only 36 of those faults were named.

## What it costs

120 tiny networks, class `plain`, seeds 1000 to 1119, ended 45 s after the last onset: 468 faults. A fault there costs about 1.3 CPU-s, against 20 at 48 agents. These seeds also guided the work.

| | named | in 15 s | one link | runs with a false claim |
| --- | --- | --- | --- | --- |
| 47072852 | 261 | 147 | 159 | 5 |
| with the first three rules and the spacing | 264 | 152 | 154 | 1 |
| a later solver, without any change on this page | 253 | 145 | 146 | 3 |
| the same with all | 248 | 154 | 147 | 0 |

Differences of five are luck. At 48 agents, 40 fresh runs named 135 faults at 47072852 and 128 with all of that day's solver changes, 104 and 95 as one link.
In chain 81103, two names became vague through `own-flows`: the next link there really is a hidden tunnel.

## Taken out

| guard | why it is not needed |
| --- | --- |
| A bound of 7 nats on other addresses' flows, the test for branches abreast, and clearing by likely aliases | `own-flows` |
| Taking in the link after a labelled tunnel | `onward-replies` |
| Two signs of a router that answers from its link out | `all-members` |
| Guessed ways over seldom seen routers | The wait for that router |
| A second try of each rival as even | Nothing changed |

Six of them were switched off together, with two that stayed: 71 names against 73 in 141 faults, and 1 false run against 1 in 60 of the three hardest old cases. After their removal, 216 runs of 27 old cases had no false claim.
Switching off six more as well gave 3 false runs in 135, against none, so those stay. We did not find out which of the six earn that. The files are about as long as before.

## Networks

Three of the five false runs at 47072852 had the right link and the wrong `asns`: a whole network was a tunnel. The AS list gives that network the other end of the far address's /31, so it is now added as a bystander. A list of whole prefixes shows no such sign.
Across one silent router, `asns` stay only if that other end is the near network's, is listed alone as the far one's, or traces show the two side by side.

## Wrong guesses

- **That the root was in `model/alias`.** No trace tells those tunnels from one router, so joining cannot be mended there. And with joins ignored, half the seeds were still false: the larger cause was the reach of replies.
- **That two costs in the choice of a claim's flow earned nothing.** They went with the guards above, and 40 fresh runs then had a false claim along a flow that suffered only on its way back (scatter 81129). Both are back. The one for links with no test of direction mended it; the other alone did not.
- Distrusting aliases at every step. A link before a fork then never narrowed, and 15% fewer faults were named as one link.
- Listing the parallel links of a router's *likely* addresses. All spines of a fabric were listed, and vague runs rose from 2 to at least 11.
- That a fall in steady load tells a drained link from a dead one. It was 0.64 for one and 0.65 for the other, since trials take those probes. Flows that moved tell: 16 drains of 16 were left unnamed, and 14 deaths of 16 were named.

## Left

- **A parallel link whose flows all show another's address.** Its far router answers from the link out and gives no sign of it. Two scripts in `members.txt` show this, and clos 9027 does in 3 runs of 18 (1 of 20 without these changes).
  Always listing parallel links together would cover those that have an address, and widen 43 of 154 single-link names. One with no address can be covered only by naming no fault that spares some flows.
- Faults on *all* branches of a diamond, in 1 run of 8. Chain 3340004 went from 7 false claims to 1.
- A limited router that has answered no flow still passes for silent. A gap of over three hops now waits if another suffering flow shows a router in it, which mended one replay (chain 81123).
- Delay in a tunnel with no sign of itself, and two equal faults at one router. Their evidence is that of one plain fault on the link before. To cover them, no router's bad replies could be believed, and every claim would run on to the next fork.
- No names were won. Of 44 claims that were too wide or unsure, most had links in series that the same flows cross, where one router's lost replies give under 6 nats. Flows from other sites were not built.
- Of four `plain` runs with `--borrow 1` that had false claims, scatter 81129 and chain 81148 no longer do. Chain 81158 names the links before three lossy branches, and had a false claim at 47072852 too.
  Scatter 81164 names another link out of a faulty link's router, and had none then. Both remain with three more of the deleted guards restored: the tunnel's next link, likely aliases and the second try as even. The guessed ways were not restored; neither claim has a hole.
