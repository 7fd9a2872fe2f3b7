# What holds names back in storms, and for diluted faults

**Storms went from 37% named to 42%, and links under no verdict from 25% to 14%. The goals of half named, all listed and no false name are missed.**
Diluted faults gained little. A dead provider, bursts and faults on some flows were not mended: with six agents, the last two had 7 of 30 named, before and after.

## How it was measured

A storm is `storm` with 48 agents and all quirks, ended 60 s after its onset. So names and false claims are floors. Single runs swing by ten names with any change.
Set 1 has six storms on `internet`, `mesh` and `scatter`, from seed 9440001. It guided the changes.
Set 2 has twelve, from seed 9450001, and adds `clos`. It was fresh for all but `parallel`, which was written from its false names.

| change | set 1: named, of 244 | set 2: named, of 623 | in 30 s | no verdict in 30 s | runs with a false name |
| --- | --- | --- | --- | --- | --- |
| none | 94 | 229 | 159 | 155 | 2 |
| `distance` | 121 | 244 | 189 | 96 | 2 |
| `distance` and `window` | 117 | | | | |
| `distance` and `creep` | | 240 | 191 | 100 | 1 |
| `distance`, `creep` and `window` | | 267 | 206 | 100 | 6 |
| **`distance`, `parallel` and `trail`, as built** | | **261** | **199** | **90** | **3** |

`parallel` acts only on a name that has been made, so the last row's gain is `trail`'s, or chance. Four `fibre-cut` runs named 15 of 195 faults before `distance`, and 17 with it.
Two storms on `chain`, where most links fail, named 2 of 89 either way, and listed few.

## `distance`: reroutes that never happened

Faults of 30% were named less often than those of 3%. Their trials had the right link, and waited under `mapped` for a panel that had "moved". The scenario had no reroute, yet 1,500 flows moved in 20 s.

1. A target that drops probes is first traced behind holes that are not there. A later trace finds it nearer, and that counted as a move. Of 314 moves in one calm network's first minute, 3 met another address.
2. An agent that has seen a move takes routes to be moving for a minute. So most did, most of the time.
3. Such an agent [withdraws each hop](stale-paths.md) that a retrace has no reply to spare for. Trials order retraces.
4. The solver takes a withdrawal for a reroute, and has its whole panel traced again.

Now only another answer tells an agent that routes are moving. In 25 runs of the `reroute` and `rehash` classes with six agents, both builds named 15, with no false claim. That build had `creep` too.
At full size it changed nothing: 174 of 300 named, against 174 and 178.
On a real network some route is always moving, so step 3 may still be the rule there. It should go by the flow's own routers, and not by the agent.

## `creep` and `window`: heavy loss beside a silent router

Heavy loss near a hole must begin in one step, or it is capped as a policer's. True steps showed 10 to 48 nats for a second step, where 5 bars a name.
Most began within a count, whose rate then lay between. Others had a blip a minute before. `creep` allowed for both, and `window` looked for holes only among the open rivals. [This patch](tried/storms-creep.patch), on d7f0c30d, has both, with `parallel` and `trail`.

Neither gained alone. Together they named 57 of 114 faults of 30%, against 47, but 6 runs had a false name. Three of those put a loss of 30% on a healthy link, so the guard may have hidden other flaws by accident.
So neither is in the product. They are the commits "Take no fault's first second, nor an old blip, for loss that crept up" and "Call a place obscured only by a hole among its open rivals".

## `parallel`: most false names began as right ones

Of eight false names that were read, five were right segments that were then cut down to the wrong link. In at least two, the far router answers from the link out, and the map did not know.
The sign of that is that only some flows at an address suffer, and in a storm all do. Among three names or more, a parallel link is now cleared only where its router is known to answer from the link in.

That mended one seed's false name, which three builds had shown. It is not the whole cure: another seed still loses its faulty link that way or by narrowing, and a third narrows past the fault.
Both had signs of a second fault on the same flows: a part of the panel set aside, or siblings that suffer. The next thing to try is that such a trial keeps its name's width.

## `trail`: diluted faults at full size

A fault counts as diluted if it is on a parallel link whose far router is silent or does not answer from the link in, or beside a hidden tunnel.
In three runs with 3,000 agents, 51 of 88 such faults were missed. That is 23% of the 222 misses, and not a third. Other parallel links were missed less than most.

A log of every look near them showed what small runs cannot: the solver has little time for such a trial. It leans to no way out until it has found the flows that suffer, so it ranks with the echoes.
It is seldom looked at, and is soon evicted. Of 27 that were evicted near such a fault, 17 ended in the very look that moved them to another suspect.

Far agents and listeners miss its probes, and never an echo's. A trial with harm and that sign now keeps its room for 45 s, and is looked at as if it leaned. Only 3 of 25 then ended so.

| one network with 3,000 agents, where nine routers in ten limit replies | named, of 300 | placed | of the 27 diluted: named, placed | false blames | false all-clears | median age of the watermark |
| --- | --- | --- | --- | --- | --- | --- |
| none | 174 | 54 | 4, 5 | 5 | 0 | 1.3 s |
| none, again | 178 | 56 | 3, 8 | 9 | 0 | 2.3 s |
| `distance` | 174 | 54 | 3, 5 | 3 | 0 | 2.9 s |
| `distance`, `creep`, `parallel` and `trail` | 192 | 50 | 6, 7 | 3 | 1 | 1.0 s |

The false all-clear was not traced. Another verdict on its fault stayed open.
Each row is one run, on machines of differing speed, so the gain is likely but not shown. **Half of the diluted faults still have no verdict of their own.**
Several had no trial at their routers at all. Others need more routers than a name may span.
[Probing the flows that suffer harder](chasing-flows.md) was not built again, since these trials had thousands of probes waiting to be weighed.

With 48 agents the solver has time for every look, and the three changes gain nothing. Twelve fresh runs from seed 62001 each had six diluted faults and nine plain ones, for 60 s.

| | diluted named, of 72 | plain named, of 108 | placed | no verdict in 30 s | false blames |
| --- | --- | --- | --- | --- | --- |
| none | 32 | 80 | 13 | 19 | 1 |
| as built | 32 | 79 | 12 | 28 | 2, in one run |

The rise in faults with no verdict was not traced.
