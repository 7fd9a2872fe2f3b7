# The headline with failures

## The question for several machines

[The last clean headline](first-clean-headline.md) had 40 false blames at 1.77M results/s, and the run after its fixes was spoilt. 32 cores cannot carry the rig beside the nodes.
**At a true 2M results/s, which wrong answers remain? And are counts exact, and the promised times kept, when two nodes die, when all lose power, in a partition, and with voters in three regions of which one is cut off?**

One run takes five machines of 5 cores for the nodes, each held to 4, eight of 8 cores for the rig, since six were too few on old processors, and one of 3 to watch and score. Four such runs go side by side, on one scenario.

Those runs were stopped after five minutes: five nodes of four cores throttled their agents with no failure at all, and their 8 GiB disks filled. So the same machines were asked first: **what cluster does carry this load?** Five nodes of 4 cores, five of 8, and five voters with ten workers of 4, all on larger disks.

A throttled cluster turned out to stop naming, and to grow until it is killed. **Which of four changes to the order of service ends that?** Five short runs of five 4-core nodes go side by side: thinning alone, with each of two changes, with three, and with all.

Those runs were hardly throttled, and showed cuts that outran the solver. So four of them are repeated with that fixed, and with the leader and one more node killed for a minute.

## What those runs showed

Seed 394419285, 730 packets a second from each agent, one run each. These three are of e407942f, on the slower of two kinds of processor.

| | 5 nodes of 4 cores | 5 of 8, with failures | 5 voters and 10 workers of 4 |
| --- | --- | --- | --- |
| the rig | not read | spoilt: 1,011 late, 2.7% idle | spoilt: 8,577 late, 3.3% idle |
| results/s | 1.14M | 1.41M | 1.83M |
| named in 90 s, of 300 | 4, and then four nodes were killed at 20 GiB | 96 | 210, at a p50 of 54 s |
| false blames | 0 | 4 names that outlasted a repair, and a healthy segment | 1 name that outlasted its repair |
| watermark's age, p50 and p99 | 4 to 25 s | 10 s, 43 s | 7.1 s, 14.8 s |
| largest checkpoint | 2.7 GB | 3.1 GB | 4.0 GB |
| counts | not read | 699,000 batches never got in | exact |

No false blame was at a policer, where 35 had been. With the leader and one more node killed, the watermark stood for 18.5 s, and nothing was named in 140 s. After a power loss it passed the restart in 37 s. A partition stopped it for 6.2 s.
[The collapse](a-throttled-cluster-did-not-recover.md) and [the twins that differed](bugs/twins-differed-at-kestrel-size.md) have their own entries.

Nine shorter runs of later commits had 200 false blames. All but five named a link that had been repaired, and most came while the watermark was over 30 s old.

| the five, none of them fixed | truth |
| --- | --- |
| A destination with 32% loss, a minute after a cold start, in two runs. One's end was scored as 7 false all-clears. | It answers 50 probes a second, and dozens of sites overran that. |
| A segment and then its link, in one run, and a segment in another. | No fault was ever there. Each lies beside a router that answers from one address, as did the healthy segment above. I did not trace the cause. |

**My mistakes.** I began with disks of 8 GiB, and with failures, before I knew that the cluster carried the load with none. The last cluster idled for four minutes, because I started it before I saw that a build had failed.

## The last question

**What does the last commit do on three fresh seeds, without and with borrowing, beside a0bae613's nodes and agents? And with voters in three regions, one cut off, and then a power loss?** Two commits were in question, with and without backing off from policers. That is thirteen runs side by side, each with seven machines for its rig.

[The manual](runs-before-636a9491.md#on-the-wall-clock) has every run. a0bae613's agents were compiled into today's rig, outside the repository, and all three of its runs were spoilt. It takes less CPU.
Seven runs were scored only in part, since their machines were closed before I fetched the last scores. I twice compared scores that reached different times. Only the table of the faults that all scored compares like with like. No node logged a copy that differed.

## What to do next

| | from the profiles |
| --- | --- |
| Bound memory by bytes | In one collapse, snapshots in flight held 8.9 GB of 30, and flows' journals and shares 6.9. |
| Test a cure's time before its place | `wasFault` is 37% of `trial.look`, and the solver sets the watermark's age. |
| Take surveys and look-ups out of the shards' queues | 16% of all CPU, most of it map look-ups in `Vicinity.Fork`. |
| A faster scorer | It needs minutes for one such history. |
