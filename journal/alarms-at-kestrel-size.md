# Why trials missed faults at Kestrel size

## Problem

The trial solver named three quarters of plain faults on 48 agents, and 92 of 300 on 3,000 ([the run](kestrel-runs.md#with-shards-and-trials)). The model of flows did not show it:
on one scenario at second 150 it had placed 30 of 47 open faults, and packets in virtual time 7 of 43. So all below is with packets.

A throwaway harness gave each look at a trial the emulator's true paths, and noted when each fault reached each stage.
`lab gen --size kestrel --faults 100 --gap 1 --hold 90 --warm 60 --seed 4102`, the 63 faults of the first 180 s:

| stage | faults | p50 |
| --- | --- | --- |
| a gauge rang for its flows | 63 | under 1 s |
| a trial had it in its panel | 45 | 14 s |
| harm shown | 43 | 15 s |
| direction shown | 40 | 16 s |
| named | 16 | 24 s |

Nine of the ten false claims were policers. The ordered probes were all sent, the first within a second. Two causes made the misses.

**One bad link rang hundreds of gauges.** About 100 policers are full under steady probes. Each lost probe counted in full at every gauge on its path, so 13,000 gauges rang before any fault.
The 80 trials went to them, and each was evicted after 5 s for the next. 18 faults never got one.

**Tests for "any member" are always true of 500 members.** One flow that had moved made a trial wait until three quarters of its flows were traced again. One flow under another trial's hush forbade those traces.
22 faults sat so, at 400 nats, until they were repaired.

## First round: alarms

| change | other option | why |
| --- | --- | --- |
| A lost probe counts at a gauge only as far as it is a surprise beside the likeliest place on its path, or one that loses twice as much. | 600 trials at once, as in the study | That kept 6,800 gauges ringing, put 500 trials on healthy links, took a third of the steady probes and doubled the solver's time. |
| Nor is it a surprise on a flow that has been losing for 20 s or more. | A gauge for each target | 400,000 more gauges. The shard has each flow's past already. |
| One flow's losses in one batch count as 1.5. | | A flow that dies reports five at once, and that rang every link on its path. |
| Harm that has long been there waits among the retries, which keep an eighth of the places. | Retries only when few trials run | At this size that is never, so one failed trial lost a fault for good. |
| A trial that shows harm is not evicted for 20 s. | | |
| Paths count as moved when an eighth of the freshly traced panel has. | | |
| A trial probes only its panel until that, or its gauge, shows harm. | | Most alarms come to nothing. |
| A flow that was never well and loses a quarter is probed less. A cap on a peer's answers reaches the flow that sends. | Caps by place alone | A full policer drops traces too, so most of its flows have holes there and no cap found them. |

Competing gauges by themselves cut those that rang before any fault from 13,000 to 1,000.

## Second round: what was left

Seeds 5101 and 5102 of the same command, 180 s each. They count the faults that began by second 140, so the last had only 40 s.
The two together had 96 faults. 94 rang a gauge, at 1 s at p50, and 88 showed harm. Few of the 21 misses were the detector's:

- **Diluted faults**, about half. One of two to eight parallel links leads into a router that is silent, or answers from one address or the link out. No sibling is seen to avoid it, so direction rests on twins:
  one router's replies to one agent, on a flow that suffers and one that is spared. With 3,000 agents a panel seldom holds two flows of one agent, so that test had no data.
- **The only way into an area**, three. These were the largest faults of the runs: one lost 23,000 steady probes and had 105 trials. Naming both directions asked that four in five replies retrace the link with one same step in round trip.
  From dozens of sites, little over half did at best. In a copy cut down to 240 agents, 65% to 93% agreed in hop count.
- **The rest** lay beside a full policer, in a tunnel, between silent routers or behind a per-packet balancer.

Five of the 11 false claims spanned a "silent" hop that was a router short of replies. The fault was inside the span, but the claim said something untrue of the network.

| change | what it gains by itself |
| --- | --- |
| Losses that are excused one by one stay out of a gauge's background. | On a replay of 20 faults' steady losses, the two slowest alarms came at 5 and 7 s, from 11 and 9. One went from under 3 s to 5. Retries on healthy links rose from 52 to 130 in 73 s. |
| A busy gauge listens for 0.7 of its background, where that is under 0.6%. Such an alarm's own flows are probed harder. | Nothing on that replay. In the runs, a fault that added 0.2% to a gauge of 4,800 probes a second went from missed to named in 11 s. |
| A step over silent routers has its own gauge from 40 probes a second. | The replay's one fault that never rang did at 9 s, for 20% more gauges. A gauge for every such step did the same with 130% more, and raised 540 more alarms on policers and sick targets. |
| Twins are called for, probed, and asked first at the routers past the suspect. They count only with a bracket. | Two links into a silent router, 36 agents, packets: named in 25 s on 4 seeds of 4, from 1. No gain on the model of flows, or on 240 agents, whose trials get half of their probes. At Kestrel size one of four that had been missed was named in both later runs, in 38 and 12 s. |
| A link that is the only way in for 16 sites or more is named both ways if half the hop counts agree. | In the cut-down copies all three were named, in 9, 16 and 23 s. At full size the one that was run again was named. |
| A hole is listed with the limited router that a few traces show there. A diluted fault is not named across such a hole. | Not measured alone. The second rule cost a name that had taken 13 s. |
| An alarm whose flows all go from one agent to another stays on its link, as does a retry. Before, both moved to the target. | One six-agent network whose fault had no trial has it named in 14 s. |
| Among many trials, one whose panel is well but for a few flows ends after 5 s, not 15. | Clean trials lasted 5.6 s, from 6.4, but the keener gauges opened a fifth more. |
| Looks reuse their memory, and paths outlive a change of atlas. | The solver allocates 60% less on 48 agents, with the same verdicts. It was not measured again at Kestrel size, where it had been 200 MB/s. |

| packets in virtual time | seed | named | in 15 s | false claims | vague |
| --- | --- | --- | --- | --- | --- |
| before both rounds | 4102 | 16 of 63 | | 10 | |
| first round, without the back-off | 4102, 300 faults | 32 of 42 | 25 | 25 | 5 |
| first round | 5101 | 39 of 47 | 36 | 5 | 4 |
| | 5102 | 36 of 49 | 35 | 6 | 2 |
| gauges, twins, listed holes | 5101 | 42 of 47 | 37 | 7 | 6 |
| | 5102 | 37 of 49 | 36 | 3 | 14 |
| all of the second round | 5101 | 39 of 47 | 36 | 1 | 6 |

Each row also has that hour's changes to [placement](one-posterior.md) and [policers](policers.md), so none shows these changes alone. Chance moves a row by about three names.
Three of the seven false claims in the fifth row were diluted faults, named across a hole or with no bracket. That led to the two guards above. The last row's one false claim is a policer.
On 58 runs of six agents the second round changed nothing: 53 of 88 named against 54, with 3 false claims each.

### Both solvers on a fresh seed

[The manual](runs-before-636a9491.md#time-to-verdict) has the command. The 41 faults each had their full 90 s.

| solver | named | within 15 s | false claims | vague | no verdict in 30 s |
| --- | --- | --- | --- | --- | --- |
| trial, a61660d | 32 | 32 | 4 | 6 | 4 |
| classic, 54bbd86 | 1 | | 41 | 0 | 40 |

All of the classic solver's false claims were on losses over 10%, which no fault had, and they began at second 7. That looks like full policers, which the network of its earlier runs at this size did not have.
Of the trial solver's, one is a 7% loss and one a total loss before any fault. The other two are one verdict across three hops that are not all silent, so that kind is not gone.

## Left open

- Twins get about one probe a second each where a single router lies past the suspect, since it is asked 80 times a second in all. Asking it faster would risk passing its limit off as a fault's loss.
- One link in eight adds too little to its pool for a fair panel to show.
- A diluted fault that is not named can be taken for an echo, and then has no verdict at all: 1 of 47 in the last row.
- The only way in may not be the way out. If replies leave by a link that no probe enters, and travel as far, a fault there is blamed on the way in.
- On six agents, the faults that seemed to get no trial were of three kinds. Most lie on a way back, which the harness did not count. Some cost a dozen steady probes in 90 s.
  One had all its losses excused by a finding beside it, apparently through a hole in its paths (`siblings`, `clos`, `tiny`, seed 2017, classic quirks). That one is a defect, and not mended.

## Wrong guesses

- **That the cap on trials was the cause.** See above: more trials only went to the same alarms.
- **That a gauge's background could include harm that lies elsewhere.** It was then excused twice, and hid true faults on links that share flows with a policer.
- **That wrong siblings and other faults' echoes held up the largest faults.** A first rule excused both, and named none of the three. The test of round trips was the cause.
- **That the model of flows would be a quicker turn at this size.** Its first 10 s took no less than with packets. Cutting the scenario down to one agent a site and the faults' own prefixes took 90 s a run, against 16 minutes.
- **That reports needed a codec of their own.** One halved the time of a round trip, and was dropped for the general one.
