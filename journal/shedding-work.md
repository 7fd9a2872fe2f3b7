# Shedding load must shed work

## The problem

[At full size](where-the-time-goes.md) 636a9491 fell to 0.39M results/s with every probe thinned by 90%, and still used 15.8 cores. One slow machine started it. Reading the code with that run's logs gave six circles:

| when | it did | which cost |
| --- | --- | --- |
| Any one shard was 0.5 s late | refused every agent's backlog, and from 1.5 s their fresh batches | gaps, and a journal for each flow |
| The solver was slow, so cuts were 8 s apart | took the 80 MB between two cuts for a flood | the same |
| A batch was refused | only then thinned probes, those of all the node's agents | the gaps came first |
| A shard was silent for some seconds | gave it a third copy, and did so for every such shard at once | a snapshot and a load each |
| A node trailed for a minute | took all its shards away for five minutes | four nodes did the work of five |
| A cut was over 2 s old | made each batch wait for a quorum read | half of all batches, when cuts were 4 s apart |

## Thinning before refusing

| option | result |
| --- | --- |
| Thin by the share of agents refused, as before | In the model of one queue, 2% to 5% of batches are refused at 1.8 to 4.8 times the capacity. |
| An integrator on the shard's lag | Not built. The queue is an integrator too, and two in a row swing. |
| **A share in proportion to the lag, from 1.5 s to 5 s** | No batch is refused at 1.2, 2 and 5 times the capacity, and over 95% of it is used. It has no state. |
| That alone | A standing lag keeps backlogs out for good, so gaps never close. The old rule stays for them, for each shard. |
| Refuse whole agents in a fixed order, so that the rest have no gaps | Not built. It gives up the even sharing that `TestFiveTimesTheCapacityIsSharedEvenly` holds, and no run needed it. |

The cost is that an overloaded shard stands up to 5 s behind, and that fresh batches are refused from 5 s, where it was 1.5. An agent that floods is still refused from 1 s, before anyone is thinned.

**A wrong step.** With a share for each shard, the rule "less one agent" left a small fleet with no thinning at all, since each node saw one agent a shard. It now applies only if some agent got in.

**Memory.** Refusing everything at the limit would end the service for as long as the map stays. So the map stops growing instead: first by imports and new agents, then by any new flow.

## Moves

A node says that it is strained, and how slow it is against its twins. Both go by the wall clock of its copies' turns, so they also see a host that takes its cores.

I first limited rescues only where the book showed 1.5 busy cores. That is a mean over 30 s: in a surge on one-core nodes six shards got a third copy within 20 s of its start, and some took 57 s to load.
Now one strained node makes the cluster busy, and strained hosts are taken to be working.
The solver also weighed two cores on nodes that had one, and took five threads there.

## Allowances

Surveys, look-ups and scrapes rested for a multiple of their time by the clock, at most 1 s. So a look at 16 shards that took 2 s ran two thirds of the time. Each answer now brings the time for which it held its copy, and the asker rests by the sum.

| cores, at full size | the study's run | with allowances |
| --- | --- | --- |
| look-ups, surveys and scrapes | 3.3 | 0.07 to 0.48 |

That includes [a cheaper search](a-shards-work.md) in the shards. Two things were missed at first:

- A scrape also asked the shards for each agent's loss, through the readers' allowance: 0.3 cores in all.
- After 600 s an `undetermined` verdict had so many suspects that one survey cost 60 to 90 CPU-s. It held the shards until probes were thinned by 60%, and its debt then stopped all surveys for 200 s.
  Suspects now have an allowance of their own, and no search beside them past 65,536 branches. The cure is a verdict for each fault.

For readers I weighed a few slots, and a rate that follows the lag. A slot is held through a wait for the shards or a slow client, and a lag shows only once the harm is done. So each route learns its cost on the thread's CPU clock, one request at a time, and every request pays that before it starts.

## The scripts

Three one-core nodes, on a crowded machine. Each is one run, with all of the day's changes to shards and saves, so none shows these by themselves.

| script | 636a9491, by the list of known bugs | now |
| --- | --- | --- |
| A surge of five times the load | never recovers | With `--memory-limit 3GiB` it takes 799,000 results/s, names 4 of 4, and the watermark is at most 6 s old. |
| The same, killed at 3 GiB with no limit given | | **Two nodes were killed, in both of two runs.** They held 2 GiB, and the rest was garbage. A heap now doubles only from 1.9 GiB. |
| One site with 61% of twice the load | thinned by 90%, and no name | No thinning, and 4 of 4 named. |
| 4,000 readers in a storm | a watermark of 54 s, and 13 s with no acknowledgement | 13 s, and 2 s. Two thirds of the rationed reads got 429. |

In the surge one node reloaded copies 40 times. A reload is cheaper than catching up, but a node that is always behind should give up the shard instead.
