# What may remove the link next to a claim

**Problem.** An outside workload of 40 plain faults got 6 false and 2 vague claims at b632c0dd. Ten fresh networks with 240 faults got 7 false ones, and five storms got 1.
Printing each finding's flows by path showed one pattern. The true link was a rival, next to the claim, and something weaker than flows had removed it.

| what removed the true link | where it showed | rule now, in `solve/bounds.go` |
| --- | --- | --- |
| A prior. Its far router answers from four links out, so it passed for a fork. Four trials then overran the router before it, whose lost replies did the rest. | 4 of the 6 | `harm-beside`: it stays open if its other flows suffer, or if its far addresses lead on to one and no sound router's replies remove it. |
| Flows that only seemed to take it. Tunnels from several routers end at one address, and those routers were joined as one. | 1 of the 6 | `own-flows`: flows from other addresses prove at most 7 nats. Flows that need no map move that bound either way. |
| The same joining dropped it from the links in a hole. | 1 of the 6 | Only its very addresses clear it, and ways that are traced as they are come first. |
| A sibling's lost replies, taken for a router's own trouble. That spoke for the links after the router. | The lossy router with unjoined addresses | `lost-replies`: a lost reply never favours a later place over an earlier one on the same flows. |
| No rival stood for it, five hops from the suspect. | The same | No name is given beyond the reach of rungs. |
| Two faults together passed for one that spares some flows. | The storm, and plain internet 5005 | `several`: such a claim must beat up to three plain faults around it by 7 nats. |
| Each reading of each link in a long claim counted, which diluted a rival only 4 nats behind. | A script | The next link is taken in while it is within 5 nats. |

All are widenings or waits (way 2), but for `lost-replies`, which mends an error (way 1).

## What they gain

| runs with a false claim | b632c0dd | after |
| --- | --- | --- |
| The outside network with its two worst faults, 6 seeds | 6, with 22 claims | 1, with 1 claim and 9 vague ones |
| Chain 9038, router r24, 12 seeds | 3 | 0 |
| Internet 5005, and storm 3310003 on a mesh, with `several` but not the first three rules | both | neither; one replay each proves little |

The vague claims hold the fault. A link that hides a tunnel of five routers is vague however it is named.

## What they cost

`lab bench --loop --faults 24 --gap 4 --hold 60 --runs 10 --seed 3330001`, 240 faults, with the **first** version of these rules and `other-way`:

| | named | one link where it allows | p50 | vague | false |
| --- | --- | --- | --- | --- | --- |
| without | 74.2% | 56.5% | 12.0 s | 1 | 14 |
| with | 71.7% | 56.9% | 12.9 s | 5 | 5 |

Nearly all of those false claims name a full policer, so their fall is not these rules' doing. Six faults are within the luck of such runs.

The final rules, with `other-way` and `whole-slots`, on seed 3340001 and a later solver. Three small checks have no switch of their own, and are on in both rows. No rule was measured by itself.

| | named | one link where it allows | p50 | vague | false |
| --- | --- | --- | --- | --- | --- |
| without | 75.0% | 69.8% | 9.2 s | 4 | 13 |
| with | 75.4% | 65.8% | 8.5 s | 1 | 8 |

Six of the 8 are on chain 3340004, where several links fail at once beside one silent router. One names a parallel link, on mesh 3340002, and one outlasts its repair.

## What failed

- Counting the replies of a rival's other flows for it. A rival with many such flows then outscored the true one, and 1 seed of 4 was still false.
- Asking only that other flows suffer. Once one branch was named, its flows were hidden from the next trial, and the well flows of other routers into the same addresses outvoted the rest.
- Waiting for the claim's own flows to be well by 3.5 nats. A name came at about 3.4.
- Letting 5 nats of lost replies remove a seeming fork. A router that lost 14% beside a fault of 3% gave that many.

## Left

- One false claim in those six seeds, among the tunnels whose first routers are joined as one. The root is in `model/alias`: two tunnel ends count as two independent witnesses.
- Trials on the branches into one router do not share its limit on replies.
- A segment can still list a well parallel link for 20 s. Such links' flows are now called for and drop it, but in internet 13005 that took out only one of the three.
- Chain 3340004 has the same root as the tunnels: branches that meet at a hidden router are joined as one. With its six faults alone, 8 seeds of 12 give a false claim.
  Lowering the bound on clearing where another way in suffers changed nothing (8 of 12), and was not kept.
