# A fault explains only its own loss

**Four wrong answers among many faults are fixed in their tests, and two of them only in part in a storm. Storms are named no better than before: about 35% of hurt traffic in 50 s, where the goal is 70%.**

Runs have 48 agents and all quirks unless said otherwise. A storm costs two to three minutes of a core, and single runs swing by 30 points with any change.

## Wrong answers

| what was wrong | the rule now | before | after |
| --- | --- | --- | --- |
| A finding took its flows out of all gauges and trials, whatever they lost. In `storm` on `chain` 94003, two uplinks at 5% so hid 49 faults that took 57% of nearly all traffic. | Each gauge also counts the losses that findings explain. Over three times their rates, those flows are heard again. The switch is `excess`. | No verdict in 90 s. In a script, none for 30% behind 3%. | The script's is named in 5 to 7 s, on 3 seeds. The chain's harm got a verdict after 35 s in the first version. In the last it had none when the run ended, at 35 s, so that seed is still open. |
| Harm up to three times as heavy as a named fault was its echo. | A reply crosses a fault once. Harm that plainly loses more than all its causes together is its own. | No verdict for 22% beside 10% | One in 8 to 10 s, on 3 seeds |
| An outage with no name was sized by its trials, each of which sees one way in. | It hurts every flow that lost three steady probes in a row as it began. | `internet` 94010 at 13 s: 5% of traffic and 1 site, of a true 54% and 12 | 40% and 12; 46% at 35 s |
| A verdict lists the suspects of 16 harms, and one that had lost a name only that. | One that may be several faults also lists the links whose steady probes suffer. | 9 of 24 lone links unlisted | 0 |

Harm that begins with a named fault, loses as much, and shows no direction still counts as its echo. Only a listener or a borrowed address would tell. Its ends are now listed under each possible cause; with several causes they were under none.

The first size of an outage summed each site's lost probes, weighted by traffic. It read 20% and then 100% for that 54%, probably because agents slow down on dead flows. Counting each flow once is steady, and low.
One run of four read 22% for 13%: an agent had died in the same second.

The list of suffering links is cut at 256, so in a storm it still misses some: 49 of 135 links after 30 s in three storms. Ranking by each link's share of the blame left 65 out, and adding traffic 71.
It fell once steps into one address took turns, and a link that was already lossy could be dated anew. Other changes to the solver came between those runs.

## False names

I traced three, and all were made on the first look after their trial had moved. Of 121 findings in ten storms, only 11 were.

| case | cause | rule |
| --- | --- | --- |
| `storm`, `scatter` 94004 | A hub router, whose flows each met some fault further on | `hub`: among many faults, two next routers' replies must suffer. Waiting a second was tried first, and named it 1.5 s later. |
| `storm`, `mesh` 94104 | The panel was still the last suspect's, whose flows crossed the true link. | `just-moved`: among many faults, no name in a new suspect's first second |
| `fibre-cut`, `internet` 94005 | The claim lay along a flow that had died before it. | The same |

The last two were no longer made at any later look, which is the whole case for `just-moved`. Neither rule was replayed on its seed, since any change moves the dice, and the runs are too few to show a lower rate.
A fourth, the link after a dead one in `fibre-cut` on `internet` 94105, was not traced.
The 24 staggered faults on `chain` 3340004 had one vague name before these changes, and no false one. They now have neither, and 5 are named.

## Naming more

Five `storm` and five `fibre-cut` runs, seeds 94100 to 94109, warm for 45 s and ended 50 s after the onset. They have 426 faults. The changes were a few lines each, were tried only in these groups, and are not in the history.

| change, in storms only | named | traffic | vague | false |
| --- | --- | --- | --- | --- |
| none | 94 | 33% | 1 | 1 |
| No name for 2 s after a move, and no move for 3 s; strong one-way counts overrule suffering siblings; stuck trials yield their probes | 77 | 31% | 2 | 1 |
| No name for 2 s; one-way counts overrule; no limit is guessed; traces need no dose test | 83 | 34% | 0 | 0 |
| No dose test at all; one-way counts overrule; stuck trials yield | 136 | 46% | 22 | 1 |

So the dose test looks like the largest cost, and it cannot go: it keeps policers from being blamed. A starved trial cannot swing its load, and 17 to 101 trials in most storms ended at a limit, mostly on true faults.
The next thing to try is to give the swing to a few trials at a time.

In the third row one storm had no `undetermined` verdict for 45 s, and showed 24% of its prefixes. A storm was known only by harms that had verdicts, and those may wait for a storm or a dose test.
Trials that lean to a fault now count too, and a storm's new harm on a way out is shown before its dose test is over. All 13 runs since have shown every prefix.
