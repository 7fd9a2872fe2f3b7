# One test for a limit or a fault

This replaces the evidence of [the swing](policers.md#the-swing-replaces-the-hush). The swing itself, and the caps on a limit that is found, stay.

## The problem

The dose test failed both ways. A cold fleet of 3,000 agents named two policers within a minute. Of 48 cold starts of 48 agents, with 6% of links policed and no fault, 2 named a policer and there were 28 verdicts.
Meanwhile 50% loss in a fleet's first minute often had no name after 40 s, and a host that lost 93% had no verdict.

The test added up six kinds of evidence, each with caps and exceptions of its own. The solver's log, beside a count of what each policer was offered, showed these causes:

| what went wrong | why |
| --- | --- |
| 72% loss was named at Kestrel size | A full policer starves some flows more than others. The test took only the flows that fitted the worst rate, and those looked like an outage. |
| 20% was named on a link that only the trial had filled | The worst flows had been set aside, and two surges on the rest passed for a light fault. |
| Limited hosts got `undetermined` verdicts | Harm was shown after 15 or 30 s even if the test had found nothing for a fault. |
| A site got a verdict for loss on a few of its flows | A site took no test at all. |
| Heavy loss got no name | At a place with little calm behind it, the trial gave up before it had weighed anything. |

The counts also showed what a limit is like. Its load moves by tens of percent from one second to the next, and a trial multiplies it. A fault's loss is binomial.

## Options

| option | result |
| --- | --- |
| Trains of probes, back to back. An empty token bucket passes one or two of a train, whatever else loads it. | Not built. It is the only experiment that needs no guess at unseen load. But agents space the probes to a target, and behind a stateful gateway a flow has one in flight. A limit that counts by whole seconds would not show either. It is the next thing to try. |
| Mend each kind of evidence | Not tried. Five earlier entries did that. |
| **One likelihood for each hypothesis** (`response.go`) | Chosen. |

Both are hidden Markov models of the log of offered over passed load. Under a fault it stays, steps, or is drawn anew in bursts. Under a limit it follows the measured load, with an unseen part that drifts.
Steadiness, onset, outage and the swing then need no rules of their own. It uses each slot's measured load, and not the times of orders, so a lagging loop cannot put it out of step.

## Choosing its numbers

A build saved the input of every dose test, in 41 runs and some scripts, with the emulator's word on which probes a limit had dropped. Each variant then took 3 s to score.
Heavy loss in the runs that were made for their policers was also counted as a limit's. The table counts suspects that passed as a fault.

| variant | true faults, of 579 | limits, of 1,309 |
| --- | --- | --- |
| The old test | 159 | 18 |
| The model, with one drift for traces | 188 | 11 |
| Less hidden load, and more credit for an onset | 208 | 13 |
| A narrower drift, so that bursts pass; a dead link's bound uses no hidden load | 232 | 17 |
| A wide drift and 3 more nats wherever the place is not settled | 218 | 12 |

Slots of 1 s lost 16 of 56 heavy faults on links. Without the counts between the onset and the trial, 7 were lost. These figures are from the data that the numbers were chosen on.

**Wrong guess.** We expected a likelihood to remove the false passes. It mostly finds more true faults: some flows at a full policer do lose a steady few percent, and no model of those counts tells that from a fault.
We did not measure apart how much of the gain below is the model's, and how much comes from no longer showing unproven loss.

## Closed loop

All runs are in virtual time. "After" also holds other changes of the same day, and the rows are from builds an hour apart.

| runs | before | after |
| --- | --- | --- |
| 16 cold starts that had shown a verdict: false names, verdicts | 2, 25 | 0, 5 |
| 19 that had shown none | 0, 0 | 1, 1 |
| 15 that played no part in the work, on the last build | 0, 8 | 0, 0 |
| Kestrel 814403, to second 68: false claims, verdicts in calm | 3, 6 | 0, 3 |
| Kestrel 91003, to second 136: false claims | 1, as reported | 0 of 64, and 4 verdicts in calm |
| 71 faults other than a plain 3%, in runs cut at second 80: named, and within 15 s | 19, 15 | 27, 22 |
| 13 plain ones | 8, 7 | 7, 6 |
| Three policed networks with `--lag 3s`: false names, verdicts in calm | 1, 8 | 0, 2 |
| 50% loss in the first minute, or 5 s after another fault: named in 40 s | about half, as reported | 16 of 16 fresh seeds |
| 30% at an exchange pages in time | 29 of 30, as reported | 100 of 100 fresh seeds |

The first row was picked for failing, and the second for passing, so only their sum is fair. Verdicts in calm fell. The false names are too few to show a change at this size.
The false name under lag was a policer too, which makes policers the likeliest cause of the false blame in the overloaded wall-clock runs. Those were not replayed.

## Mended afterwards

- A policer that filled on top of a steady echo of 2% was named. A limit could not explain the floor, and a fault could explain the peaks as steps. If the lighter loads lose under half as much, the excess must now pass too.
- A policer of 2,000 a second was named for loss that rose from 1% to 10% as the load doubled. That is far less than a full limit's would, so the fault fitted better though neither fitted.
  The old test had a veto for this, and dropping it was a mistake. Evidence of a rising trend now comes off the odds.
  That alone put the name off by 9 s: the loss then wandered between 1% and 6%, more slowly than any drift in the model. Loss that a slow drift fits better than a fault is now barred too. The two bars cost 5 of 300 made-up steady faults their pass at 8 s.
  The trend at first counted the calm before an onset, and so hid 50% loss for 40 s. It now starts with the loss.
- A host with a reply limit was named for 30%. Its onset counted, though its load had tripled. It no longer does once more gets through than the host is known to have kept up.
- Two of the three Kestrel verdicts were hosts limited to 50 replies, whose own cap left the swing no room. Only a silent host is now shown without proof.
- Heavy loss with no calm before it needs 3.5 more nats. A site with heavy loss is spared the test only if all its flows suffer, and were well before.

Only the first two have tests of their own. The second Kestrel run had the rules for silent hosts and for sites, and not the others.

With all of them, 23 of the runs with faults named 27 of 67 other faults against 18, and 7 of 12 plain ones as before. The median times were 6.5 s against 7.8, and 7.8 s against 10.6.

## Left

- Unseen load that fills a policer in bursts, where few flows are traced across it, looks like a bursty fault: `TestKnownAPolicerThatFillsInBurstsGetsAVerdict`.
- Flows between agents that lose 95% or more with no fault present can open an `undetermined` verdict on a way back. What agents send back are probes too, so a policer far from the suspect likely starves them,
  while the test bounds a limit by the suspect's load. Lifting that bound for such flows mended one trial, and another opened the same verdict 10 s later. It was not kept.
- Loss in bursts takes a few seconds longer to pass than it did.
- A cold Kestrel fleet still opens three or four `undetermined` verdicts. One in each run was a delay of 2 or 3 ms, which no limit explains.
- Recordings cannot swing their load, and are as they were.
- `surge.go` and `seasoned.go` stay. The first keeps a name from resting on two harms, and the second is one of the model's inputs.
