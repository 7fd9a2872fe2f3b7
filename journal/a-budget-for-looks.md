# A budget for looks

## Problem

After [all that could be saved with the same outputs](a-cheaper-solver.md), looks at trials still took two cores at Kestrel size, and 70% of them changed nothing or only a rate.
On real nodes the solver's step paces the cluster, and each second of a trip adds 4.3 s to a verdict.

| open trials, seconds 120 to 130 of the taped run | how many | ms a cut | µs a member |
| --- | --- | --- | --- |
| in the network, with no harm shown on a way out | 97 | 92 | 6 to 11 |
| hopeful | 68 | 169 | 13 to 24 |
| leaning to a way out | 22 | 173 | 22 to 31 |
| named | 36 | 99 | 29 to 35 |
| at hosts and sites, mostly quiet | 78 | 49 | 4 to 20 |

## Options

| option | outcome |
| --- | --- |
| Longer rests for all fleets, and a budget on top | An earlier prototype. It named as many on 240 agents, 0.8 s later, but failed five short cases, on policers, flaps, ends and impact. Small fleets paid for a problem that they do not have. |
| **The same rests, used only to rank the trials that are due** | **Chosen.** A fleet within its budget has every look that it had, so the five cases pass untouched. Over it, all rests stretch by one factor. |
| Skip a look whose news could change nothing | Not built. To know that takes the sums and the rivals, which are the look. |
| Alarms from one host wait among the retries | Not built. Alarms from four hosts or fewer opened 39% of trials and led to none of 24 names, but brought only about a seventh of the counts. Wider alarms would take their places. |

The budget is in members for each second of evidence, so twins choose alike, and a step of 3 s may spend twelve times what one of 250 ms may. A member counts thrice where rivals will be weighed.
Up to 5 s of it is kept unused. A recording is exempt. An evicted trial and, every 5 s, a verdict's are looked at on credit. Without that bound, verdicts' trials had waited up to 7 s.

## Trials that come to nothing

Of 31 trials that opened each second, 11 were evicted after about 6.5 s, and 6 ended clean. Only the clean ones raised the threshold of alarms, which allows 8 a second, so it stood at 0.4 of its 6 nats.
Evicted ones now count too. The threshold rose by 5.5 nats, 19 trials opened each second, and drawn flows fell from 13,000 a second to 8,800.

## Results

`lab gen --size kestrel --faults 60 --gap 1 --hold 90 --warm 60 --decoys 1 --seed 174619524`, in virtual time up to second 130. By then 48 faults had begun, the last few only just.

| | named | p50 of all 60, s | false blames | vague | second ids |
| --- | --- | --- | --- | --- | --- |
| every look | 36 | 9.8 | 0 | 1 | 0 |
| a budget of 80,000 | 39 | 7.6 | 0 | 4 | 3 |
| 60,000, and evictions raise the threshold | 35 | 8.3 | 0 | 1 | 0 |

Each row is one run of the network that was profiled, and chance moves a row by about three names. So they show no harm, and no gain either.
The three second ids were on links behind silent routers. The last row also had one `undetermined` verdict before any fault. Neither run had the bound of 5 s.

In the last, looks took 180 ms a cut, from 450 to 550, and the whole step about 480, from 750 to 900. It was timed at idle priority on a machine with seven times too much work, so both are high.

Four fresh networks of 240 agents got `--size medium --faults 20 --gap 1 --hold 60 --warm 30`, with seeds 90411 to 90414, and all of these changes. Runs ended at 90 or 110 s, before some faults began.

| | named | false blames | vague | second ids |
| --- | --- | --- | --- | --- |
| every look | 8, 13, 13, 12 | 0 | 3 | 0 |
| the budget, and evictions | 8, 13, 12, 11 | 0 | 3 | 1 |

Their histories differ, so at 240 agents the changes already bite. Two names fewer is within chance. Second ids came only with a budget, 4 in six runs against none in five, and are worth watching.

## What stands in the way

**The solver still takes well over its 0.8 core.** Most of what is left follows the counts, and those did not fall: 453,000 a second. All 200 places for trials stay full, since more alarms wait than the highest threshold stops.
`Params.Trials` is the next lever. Trials with no finding bring about three quarters of the counts, so 120 places should save over a quarter of them. That was not run.

## Wrong guesses

- That a higher threshold would empty the places. It only made trials last longer.
- That a member's cost depends only on its trial's state. On real nodes with repairs, one scan that grew with their number took 30% of the looks' time, which no count of members saw. It is mended, but another such scan would pass the budget too.
