# A trial for one kind of packet

**Problem.** To the solver, a fault on large packets looked like one on a third of a link's flows. Such faults are its worst: the spared flows count against the true link, and any of them can pass for a repair.

**Options.**

| option | outcome |
| --- | --- |
| Add the kind to every rival's likelihood | Not built. It multiplies the rivals, and every rule that reads a flow would need to know. |
| Narrow the trial: draw only flows of the kind, and set the others aside | Chosen. The rest of the solver then sees a plain fault, and hop probes and siblings follow from the flows. It took one new file and six hooks. |

About 24 flows of other kinds stay, only to test the narrowing. The evidence is a likelihood ratio, capped by the chance that so many suffering flows would all be of one kind. Without the cap a single sick flow would score 9 nats for whatever kind it has, because the model knows no share under 12%.

Flows between agents play no part in it. They are all UDP, so any harm that only they meet would have passed for harm to UDP.

## Alarms

With one meter for a link, 3% loss on a quarter of its probes is 0.75%, which often never rang. A second sum over large probes alone, weighed against what the small ones lose, took names in 90 s from 21 of 51 to 37 by itself ([the designs](which-flows-are-large.md)). Classes have no such sum: they are an option, and the shards would have to report a rate for each.

**Wrong guess.** That sum first took the small flows' loss low, and a guess was kept until evidence spoke against it. In one run with five plain faults, 72 trials began narrow, and in another one stayed so for 21 s with harm and no evidence either way. The loss is now taken as measured, and such a guess ends after 5 s.

## Other kinds

- Flows of an extra kind were first traced with inferred hops. A link that dropped all UDP then had no name on 4 seeds of 4, since a guessed hop past it could never be measured. They are now traced whole, and it was named on 3 of 3.
- An agent takes a path that loses half its UDP for a host's ration, and slows down, so the test for a policer has little to work with. With three agents at 400 probes a second, and a second fault open, it stayed `undetermined` on 3 seeds of 5. Not learning from a flow that misses while its neighbour does not left it at 3 of 8, and was dropped.

- Two links into one router lost AF21 and UDP, 7 s apart, on Linux. In 1 run of 3 the second joined the first's verdict, which then named both links and one kind. Findings of different kinds are kept apart only if they differ in size too. It is still open, and `TestKnownFaultsOfTwoKindsIntoOneRouterMayShareAVerdict` shows it.

## Figures

[The manual](../docs/probes.md) has each kind's names on fresh seeds. Classes and UDP are the weakest, most likely because they have a fifth of the flows and no alarm of their own. Such an alarm is the next thing to try.

Plain faults, on 53 runs of `lab bench --loop --class plain --seed 73100001`:

| build | named in 90 s, of 191 | median | false blame |
| --- | --- | --- | --- |
| a0bae613 | 142 | 9.8 s | 0 |
| With kinds, and the other changes up to then, before the new life cycle | 137 | 11.0 s | 0 |

That is within chance, but it does not show that plain faults lose no names. It was not measured again on the final build.
