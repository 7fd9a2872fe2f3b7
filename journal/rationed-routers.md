# Naming a branch when routers ration their replies

**Problem.** Linux gives each asker one reply a second. With three agents, 3% loss shows in one router's replies once in 11 s, and the trial solver wanted such
replies to bear out its siblings. `asker-limits` took 8 to 32 s, and `linux-defaults` 16 to 51 s or stayed undetermined (6 seeds each). Trials also ordered 80 probes
a second for each router, which agents could not send and the panel lost.

**Choice.** A router that has given no more than a ration is asked four times a second by each agent, enough to see it give more. Siblings alone may then name a claim in
both directions, if it hurts all its flows, replies retrace it, and no paths have met before it.

The last condition took four tries. The measure is false claims when the fault is on a way back, with routers that hash a flow and its reply alike.

| guard | false claims | why |
| --- | --- | --- |
| No new rule | 1 of 24 | |
| No agent reaches the suspect's address from two routers | 7 of 24 | An address of a link out picks flows by their way back. The guard compared routers. |
| The flows that suffer come by the same routers | 11 of 36 | The resolver had joined the four branches into one sure router. |
| The same by addresses, up to the claim's start | 2 of 36; 4 of 18 with two branches | A wide claim starts before the fork. A second fault had been peeled off, leaving one way. |
| The same up to the likeliest rival, and never after peeling | 0 of 72 | |

A router where paths meet has a choice of ways back, and its hash ties that choice to the next link out. Before the first such router there is nothing to tie.
So a branch of a second diamond still waits for hop replies. Result on 24 seeds: `asker-limits` 3 to 9 s; `linux-defaults` 23 named, in 5 to 24 s.

**A wrong first version** marked a router for good once few counts had come. Agents that were only busy looked the same, and a script with many echoes went from
1 failure in 8 to 7. The mark is now dropped for good once the last 4 s show more than a ration.

## A rationed router passes for silent

A claim across a hole is false if the hole can answer. Two such claims in about 200 runs hid a router with a ration. A trial now has up to 12 agents ask such holes once more,
without waiting for them. Both claims went, and 180 tiny networks showed no cost beyond noise for all changes on this page together (128 of 188 faults named, against 131).

Its lost replies misled too: a third were lost, as many as the fault lost, and a claim was cut down to the link before. Heavy loss at a rationed router now proves little.

## One fault, four verdicts

A router that answers from the link out shows one link under several addresses. A trial that moved to that link drew only one address's flows, named those, and left the rest
to ring again, with panels too thin to clear the link before. Drawing it by all the far router's likely addresses took the script from 3 failures in 8 to none in 16.

## A fork whose replies all go on

On the namespace lab's diamonds every reply goes on along the path, and comes back another way. A lossy link before a fork stayed a segment for good (2 of 2), since a hidden
router behind the fork explains every probe as well. The map speaks against one if each next address follows just this router and leads on to addresses of its own.
Used for naming too, that made 5 of 40 runs false in place of 3, on networks with many tunnels. So it only cuts a named segment down, which then takes 7 to 25 s.

## Left

With one hash seed everywhere, siblings always point the wrong way, and the second witness is asked for only 2 to 2.5 nats. 1 run of 20 on Linux and 1 of 24 in virtual time were false.

The resolver's wrong sure join above is not mended. Resolving a Kestrel map of 19,300 addresses takes 0.7 to 1.1 s on one core, at most every 5 s (`go test ./internal/lab/flows -run - -bench Resolve`).

## Holes that wait for a ration held up the direction

`TestHabitsOnLinux/linux-defaults` draws a fresh seed and allows 30 s. In virtual time 3 of 120 seeds took 34 to 44 s, so it failed by chance.

In each, the siblings had shown the direction by second 15. But most hurt flows still had a hole past the suspect, which no trace had asked yet: each agent gets one reply a second, and there were 50 holes.
So "the link from that router into silence" stayed a possible second fault that explained those pairs, though it was outdone by over 12 nats.

| option | 60 fresh seeds: median, the two slowest | seeds 14 and 42 |
| --- | --- | --- |
| Before | 11.2, 24, 41 s | 34, 44 s |
| Ask three more holes each second | 11.2, 26, 56 s | 9, 30 s |
| Leave most of the ration to traces | not run | 11, 58 s |
| **Such a rival explains only flows on which some hop was asked and kept silent** | 11.0, 20, 21 s | 9, 15 s |

Ordering the probe did not help, since the ration is the limit. The rule holds only where routers are rationed, and the links that the map has in the hole remain rivals.
With the fault on a way back, in the second diamond, or beside a second fault at a silent router, neither version made a false claim in 48 runs. Nearly all of those get no name either way.

Seed 51 still takes 28 s, for a late alarm. On Linux, five runs at once on four cores took 8 to 24 s, 10 of 10. Ten at once beside other work starved the agents to as little as a third of their rate, and 11 of 20 were late.
