# One fault, one verdict, in a crowd

**Problem.** With 30 faults open, those with no name shared a few `undetermined` verdicts of up to 270 candidates, and nobody could be called. Ids also passed from fault to fault.
In one run of 120 faults with 500 agents, one id named three faults in turn, and was cleared while the third went on. Another was open for five minutes, and then gave a new fault its date.

**Result.** A fault that is shown to lie on a stretch has a verdict of its own. It answers a third to a half of the misses with 500 agents and with 3,000, and gave no wrong provider. **It may cost names: 11 of 261 went.**

## Which stretch can be trusted

Every look of three virtual runs was set beside the truth: two with 500 agents and 120 faults, and 25 s with 3,000. A trial is wrong if any look that passed left the faulty link out.

| a stretch needs | trials | wrong | faults with no name that it answers | of those, in 8 routers and 2 networks |
| --- | --- | --- | --- | --- |
| 3.5 nats for the way out | 1,464 | 720 | 58 | 45 |
| A name's test of direction | 839 | 346 | 46 | 35 |
| That, and the dose test | 396 | 33 | 39 | 30 |
| All that a name needs but narrowness | 93 | 3 | 8 | 5 |
| All but narrowness and a sure list of links | 300 | 18 | 35 | 26 |
| The same, with no dose test | 574 | 195 | 43 | 34 |
| The same, with the dose test, and also far from the suspect | 342 | 26 | 37 | 27 |
| **All but those two, and any 7 nats for the way out** | 367 | 23 | **43** | **37** |

The last row was built. It lists both directions where only siblings speak. Most of its wrong stretches span routers that are short of replies, so they hold the fault on the wire but not by the scorer's rule.
The dose test matters most: without it a third are wrong.

## Options

- **Make the stretch a finding with a doubt.** That reuses all of a name's life, and would end the other trials on its flows. But a trial that holds a finding sends few probes, and many names come late. A wrong stretch would also hide the right trial. Not built.
- **Only reword the shared verdict.** It changes no probe, but two faults would still have one id. Not built.
- **Give the harm its own problem.** Chosen. Trials go on as before.

It acts only while six names are listed. With fewer, it would deal the dice of every test, and the misses there seldom share a verdict. They get no `asns`, which is the next thing to try: `crowdFaults` is the one number to change.

## What passed ids on

| tie | in a crowd |
| --- | --- |
| A cleared name with a hidden hop took any finding that some trace bridged to it through holes. Flooded routers bridge most pairs. | It comes back only at its own place. Bridges count for nothing. |
| A finding took a shared verdict by its trial, its date or its first candidate. | It needs the flows that the id was given for. |
| In the first build, a stretch moved to any that overlapped it. One walked to the next link, whose fault began as its own ended. | The id stands for the first stretch. |

## Before and after

Four fresh networks of 500 agents and 3,300 routers, with `shared-limit=0.9`, in virtual time for 350 or 400 s. Faults count if they had 60 s. The size is not among those of `lab gen`: 40 sites, 60,000 prefixes, 1,000 stubs and 100 providers, with seeds 61003 to 61006 and `--faults 120 --gap 1.5 --hold 90 --warm 70`.

| of 315 faults | before | after |
| --- | --- | --- |
| Named in 90 s | 261 | 250 |
| As one link | 141 | 139 |
| Placed | 0 | 23 |
| No verdict in 30 s | 25 | 13 |
| Verdicts with a false blame | 6 | 5 |
| Of those, for their networks alone | 1 | 0 |
| False all-clears | 7 | 5 |
| Faults with a second id; never merged | 19; 13 | 18; 16 |

- Of the faults that only one build named, 17 were the old one's and 7 the new one's. Chance gives so uneven a split about 1 time in 16. The first two networks had 12 and 2, and the others 5 and 5. The looks of five lost names showed no cause.
- 127 verdicts were placed at some time, and 87 had networks. Most went on to a name.
- All the false all-clears but one, of the old build, are the end of one [limited host's name](false-blame-at-full-size.md).
- The changes were not run apart. Only the stretch can place a fault, so that gain is its own. What the ties and the [way by a link's other end](false-blame-at-full-size.md#the-fix) gain is not shown.

One run with 3,000 agents, on the wall clock, named 166 of 300 faults and placed 60. Of 174 placed verdicts 137 had networks, and none was a false blame. It had no false all-clear, and six verdicts with a false name. It has no twin without the change.

## Left

- A stretch that reaches over four hops from its suspect is not placed, though a trial that moved to its middle could prove it.
- Two placed verdicts of one fault are never merged.
- Delay is never placed.
