# Storms

**A storm is now shown whole and pages about three times. It is named no better than before, and the goal of 70% of hurt traffic is missed where links die.**

[A later study](storms-and-diluted-faults.md) found some of the causes.

## Problem

When 30 to 60 links failed together, two thirds had no verdict after 30 s, and each name paged. Nothing measured traffic or pages, so `lab bench` first got a table for those, an unrelated fault in each storm, and the class `fibre-cut`.
"Traffic" below is the share of hurt traffic that meets at least one named fault. "At each fault" counts it again at every fault that it meets, and is the stricter.

All runs have 48 agents and all quirks. On so small a network a storm hurts most flows, many of them twice, which is harder than the same storm at Kestrel size. That size was not run.

## Spending probes differently gained nothing

The looks showed trials with 100 to 200 probes a second, about 300 trials in 86 s, and one echo tried over a dozen times. So the first guess was that the order of work was at fault.
These are four `storm` and four `fibre-cut` runs, warm for 45 s and ended 60 s after the onset. Each has 53 faults on average. Single runs swing by 30 points with any change.

| change | named | traffic | at each fault | the same, in 30 s |
| --- | --- | --- | --- | --- |
| none | 17.3 | 52% | 42% | 30% |
| Probes by traffic, and alarms with one-way losses first | 14.3 | 45% | 36% | 24% |
| That, with half the trials | 12.3 | 51% | 40% | 34% |
| That first change, and a dead place's flows left out of other trials | 16.0 | 44% | 35% | 26% |
| A proved echo's flows left out of other trials | 15.4 | 48% | 40% | 30% |
| Twice the trials, at a quarter more CPU | 18.1 | 53% | 41% | 31% |
| No move to another suspect before 600 probes or 4 s | 16.4 | 53% | 44% | 37% |
| That, with `light-flows` | 17.3 | 54% | 45% | 37% |

The last two looked like a gain, twice. On eight fresh storms, with `news-first` too, the last column fell from 31% to 25%.
On 60 runs of `plain` those three named 193 faults of 243 against 189, but with 12 second ids against 7, 2 false claims against 1, and one false all-clear against none. So the wait went, and the other two apply only in a storm.
The rejected changes were a few lines each, and are not in the history.

Heavy links do get trials, up to 18 each. What holds their names back are guards that assume one fault: too many routers left, an end as a rival, and for dead links a dead end or no direction.
A trial moves to any rival whose other flows suffer, and in a storm all do. A panel that mixes flows of several losses also fools the dose test, which took a 30% fault on a tenth of all traffic for a limit.
The next thing to try is a panel of one-way flows alone, since those have no echoes.

## Showing what is not placed

The gauges already know which links suffer. One undetermined verdict of the storm now lists up to 128 of those. On four storms, links with no verdict in 30 s fell from 40 to 25, and the worst share of hurt prefixes shown rose from 80% to 100%.
Listing only the links that are the worst on their flows' paths was no better, and was dropped.

In two runs only 60% and 71% of prefixes were shown. The likely cause was that the verdict with the list had just been named, and the next harm was dismissed as an echo. No harm is dismissed so in a storm now, and 28 runs since have shown 99% or more.
The first version indexed verdicts by their problems, and crashed once a problem could be unlisted.

## The unrelated fault

The guess was that it waited in the queue. In fact it never rang. A loss was excused if its flow crossed any link that lost twice as much on average, and a few dead flows do that to every busy link.

| rule | does |
| --- | --- |
| `light-flows` | Flows that were already losing much excuse only each other. One gauge that stood at 3 nats with a 3% fault rose to 184. |
| `news-first` | An alarm that began in the last 20 s goes before the hundreds that a storm keeps ringing. |

They were measured only together, on six fresh storms of 86 s: 16.3 names against 14.7, with no run worse; 1 false claim against 2; and the unrelated fault named once against never.
That is a small gain. A thin link has half its steady probes in a storm, and its trial is starved like the rest.

## Where it stands

These runs ended 86 s after the onset, before the repair. The two columns have different seeds, and the second has other changes to the solver too. Borrowing was not measured.

| | at the start, 3 `storm` and 2 `fibre-cut` | now, 3 and 3 |
| --- | --- | --- |
| traffic under a right name, `storm` | 79%, 88%, 93% | 67%, 70%, 71% |
| the same, `fibre-cut` | 10%, 25% | 26%, 52%, 71% |
| links with no verdict in 30 s | 57% | 40% |
| least share of hurt prefixes shown in 30 s | 87% | 100% |
| pages | 8 to 46 | 3 to 5 |
| unrelated fault named and paged | 2 of 5 | 1 of 6 |
| false claims | 5 | 1 |

## Left

- A dead provider gets one undetermined verdict and no name. Its routers have no living siblings, so nothing shows a direction. Its size was first given as 0.3% of traffic in one run, where one of its routers alone carried 17%.
- About one storm in four has a false name.
- Pages past the third come from names that are dated wrongly, and from a first claim that changes its network.
- Plain faults with no alarm, and faults on some flows, were not worked on. Of 5 such plain misses in 243 faults, all lay beside a silent router or in a hidden tunnel.

## Faults on sibling branches that get no verdict

In `plain` on `chain` seeds 81108, 81133 and 81138, five faults with 6% of traffic each had no verdict. The guess was that they passed for echoes. They do not: four of them, and likely the fifth, are placed by a trial.
The finding then joins a sibling's verdict that does not list it. From the code, `listing` has three ways to do that:

- Two spans over silent routers count as one link if they join the same two routers, though they arrive at different addresses (81138).
- Spans that share a silent region join a verdict that also has a plain link, and are left out of it (81108).
- Two segments that share the link after their diamond are one verdict (81133).

Only the second was tried. Giving such a finding its own id named one more of the five, and changed nothing in 8 runs of `silent-router`. That was too little to go on, so it is not in the product.
The rule that is missing is that a finding may join only a verdict that then lists its place.

## False names, read again

Three of nine fresh storms, from seed 9440000, named a healthy segment. None was mended.

| run | the state at the claim |
| --- | --- |
| mesh 9440001 | Faults further on hurt both branches of a router alike. Its own replies lost 2 of 193, and those of the claim's last router said nothing. |
| internet 9440005 | The claim's parallel link and its own other direction each lost 10%. Both routers answer from the link out, so the claim had the twin's address. |
| scatter 9440008 | Not traced. Its routers have a dozen faulty links between them. |

The next thing to try is that among many faults, a claim needs the replies of its last router to suffer. That would cover only the first. `TestKnownAStormGetsAHealthyPlaceNamed` replays it.
