# The hush: settling loss that has no name

## The problem

An hour with 3,000 agents ended with 62 verdicts open and no fault. 43 lay at policers. `lab gen --size small --quirks shared-limit=0.9,policers=0.04 --faults 50 --gap 30 --hold 90 --warm 100 --decoys 1 --seed 7705115` ends with 6.
A throwaway build printed, for each open verdict, which of its witnesses crossed which policer, and what that policer was offered and by whom.

- All 6 were held open by one policer of 100 probes a second. It was offered 500 to 900 for the whole run, though the solver had 33 limits on its books.
- Its routers were silent or short of replies, and it dropped 84% of traces. So most flows across it showed no place that a limit was on.
- Two thirds of its load were trials, mostly of other faults, whose panels held a few such flows each. Agents' own traces were 100 to 150 a second.
- A verdict needed only 2 such flows among 30 witnesses. Three were names: after the repair, their trials took those flows for the fault, as "all probes on a tenth of the flows".

So a trial's swing cannot settle it: that moves a small part of the load. [Two earlier hushes](policers.md) failed because they took loss that *outlasted* them for a fault. This one only ever shows a limit.

## What was tried

The figures are the policer's load under the hush, from single runs in virtual time. Tiny is seed 8816 with `policers=0.06`, and small is the network above.

| each on top of the last | tiny, from about 400 | small, from about 600 |
| --- | --- | --- |
| Shards bar trials from the places whose gauges lose, and from the holes beside them | 100 to 240 | not seen |
| In place of the holes, all flows that pass the witnesses' routers and lose like them | 250 to 350 | 420 to 450 |
| The same, with flows whose measured steady rate is 0 | under 100 to 200 | 240 to 370 |
| Also the routers' other addresses, and every flow that has been choked for a minute | not measured | 180 to 230 |

**Wrong guess: that places would do.** Between silent routers they catch half of the load. What marks a flow is its loss.
**Wrong guess: that the second row was weak by nature.** It reused the list of flows with steady probes, and a flow under a trial has no measured rate. Those were the very flows to stop.
**Wrong guess: that a hush empties a policer.** With 48 agents, their own traces keep one of 100 a second full, and no order stops those. Loss fell from 84% to about 50%, and no further.

## The rule

| choice | why |
| --- | --- |
| Loss must fall, stay down, and come back at the lift. | A first design hushed twice. That took 40 s longer, and two hushes on one policer hid each other's return. A repair does not come back. |
| A fall in part counts only for choked flows, which have never been well. | A policer that trials fill on top of a real 30% loss falls in part too. Flows that were once well bore a higher load than the hush's, so their loss must go. |
| Choked flows are tested apart. | Mixed with flows at another policer, three hushes in a row failed on the small network. |
| The hush ends no verdict by itself. It drops the witnesses that it tested, and the others must be calm. | A light fault may share the verdict. A time-out was not considered: harm with no name must stay listed. |
| Light loss drops no witness. Its limit is learnt, and the usual calm ends the verdict. | A flapping 3% would pass for a limit too often. |
| It stays down for 32 s, or longer than any pause. | With 48 s and 15 s for the return, a fault that was repaired under a hush cleared 73 s later. |
| No dose test passes on hushed flows for 100 s after their loss fell. | The first build named a policer 19 s after a lift: the calm under the hush passed for a place that was well. |
| That holds back a name and no verdict, and ends if the loss stays away. Flows that were well need two hushes. | With one, and no verdict, [a repair under a hush hid the next fault](bugs/hush-hid-later-loss.md). The results below are from before this, but for one row. |
| A verdict under a hush vouches for no other trial. | Its loss passes through every size, and vouched for a light one at another policer, which was named. |

Two cheaper rules keep most such verdicts from needing a hush. Choked witnesses hold no light fault open. And loss at rest opens no verdict on flows that were never seen well, or to one host.

**Not built:** to keep trials off choked flows for good. They are most of a full policer's load, but flows that are born under a heavy fault are choked too.
[An earlier try](backing-off-from-policers.md) of that kind named more faults at full size, and blamed more falsely.

## Results

One run each, in virtual time. "After" also holds that day's rule for echoes, but for the days, where both sides have it. The first and the last two rows are from builds without the last rules for loss at rest.

| before, after | open at the end | named in 90 s | no verdict in 30 s | false blames | false all-clears |
| --- | --- | --- | --- | --- | --- |
| The small network above, 50 faults, ending as the last is repaired | 6, 2 | 39, 39 | 3, 6 | 0, 0 | 0, 0 |
| Tiny 8816 for half an hour, 47 faults, and three calm minutes | 7, 0 | 12, 9 | 27, 35 | 0, 0 | 0, 0 |
| The same, on the last build. The false all-clear is [a known issue](../docs/known-issues.md). | 7, 0 | 12, 14 | 27, 31 | 0, 0 | 0, 1 |
| Small 9901 with `policers=0.04`, 16 faults, and three calm minutes | 0, 0 | 12, 13 | 3, 2 | 0, 0 | 0, 0 |
| 12 tiny networks with `policers=0.15`, 96 faults | 0, 1 | 43, 45 | 51, 50 | 3, 0 | 2, 0 |
| About 60 fresh days from seed 4410000 | | | | 1, 1 | 0, 0 |

The same days failed on both sides, but for one that was stuck before. The two left on the small network were held by lossy hosts, which the last rules are for; it was not run again.
All three of the first networks played a part in the work. Faults with no verdict rose on two of them, and why was not traced. A stuck verdict that suspects a place counts as noticing its fault, and a hush starves trials.

**A rule that cost a true fault.** "No verdict at rest on flows that were never well" hid 30% loss behind a policer in 3 runs of 4, against 1 before. Those flows had been choked at the start too. It now holds only where they are a minority of the link's flows, and 1 run of 6 misses.

## Left

- A hidden policer fills again once its hush is lifted. The limit that is learnt holds only the flows that traces show at its places.
- Loss that comes and goes, at a policer that trials fill now and then, often has nothing to test. Its verdict ends with the first calm of 48 s.
- Flows that were well, and have moved onto a policer that no hush can empty, keep their verdict open.
- A hush starves unnamed faults on the same flows for 24 to 90 s.
