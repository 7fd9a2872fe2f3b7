# Ties and anchors: which id a finding gets

**Problem.** About 8 generated days in 100 gave one fault a second id, and a second fault could take the first one's. A line in the solver's log for each new id (`lab days --looks`, then search for `new id`) showed six roots in 18 such days.

| root | example |
| --- | --- |
| A trial carried its id wherever it moved. | A lone uplink's verdict was named as a link that failed 47 s later. |
| A claim could walk. It widened to take in a new fault, then narrowed to that alone, and each step overlapped the last. | An outage before a lossy link took its id on 10 seeds of 10. |
| Harm was admitted by one test and merged by another, each on noisy figures. | One delay made 7 ids in 25 s. |
| An echo that hurt all flows of its suspect got an id, with the reason `may_be_echo`. | Most lossy routers. |
| Only the latest spell's onset was known. | An echo dated from a flap's first spell was named as a way back. |
| A router's addresses were not joined. | One dead router had three names. |

## Decision

- **A finding goes to its strongest tie:** the named place, then the witnesses or the likeliest suspect, then the onset, and last the trial. One function, `tieOf`, says both whether it joins and whether it may stay.
- **An id stands for its anchor,** the place that has been named for 15 s. A claim that leaves it gets a new id. The old verdict gets its place back, and is merged only if the new place explains all that its witnesses lose.
- **Harm that began with a placed fault gets no id until it is shown to be another:** sure of a way out elsewhere, or too large for an echo. Where several faults began together it is still shown. When the fault ends, the gauges of its echoes may ring again at once.
- **A verdict that was told from a placed fault is merged only after passing for its echo for 30 s.**
- **When a verdict is placed, harm that the place does not explain leaves with its witnesses.** It used to be dropped until a trial found it again.

I considered giving every echo an unlisted incident with witnesses of its own. It would spend probes on all echoes for as long as a fault lasts, and I did not build it.

## Figures

All are in virtual time with real agents. The written cases were run on other seeds than their tests'.

| case | wrong before | wrong after |
| --- | --- | --- |
| An outage takes a lossy link's id | 10 of 10 | 0 of 10 |
| A delay of twice the size comes and goes | 6 of 10 | 0 of 20 |
| Two uplinks that die at once share a verdict | 9 of 10 | 1 of 20, in which neither was named |
| A fault moves to the next link | its script's seed | 0 of 3 |
| A named delay's echo gets a verdict | 1 of 10 | 1 of 31 |
| A fault beside bursts has no verdict of its own date in 40 s | 8 of 10 | 8 of 10 |
| The second of two transit links into one address has no name of its own | 9 of 30 | 4 of the same 30 |

The last row first looked like a regression, since the old build passed 10 seeds by luck. The search did find a mistake: later harm on another link into one address was filed under the named one, and had no verdict for a minute.
In the four that still fail, each fault has its own id. Three lack a name, and one claim lists a stray link. On an earlier build, one claim walked through the shared address and took the id along.

Each batch of generated days was fresh, and each step was fitted to the failures of the batch before. Other parts of the solver changed between batches.

| build | first seed | days | faults with a second id |
| --- | --- | --- | --- |
| before | 7100000 | 100 | 8 |
| ties, anchors, echoes with no id | 7200000 | 150 | 14 |
| and shared suspects | 7500000 | 150 | 17 |
| and dead routers, returning delays | 7600000 | 110 | 10 |
| the same, with the six rules that have switches off | 7600000 | 110 | 11 |
| and hosts, routers' anchors, claims with many addresses | 7700000 | 110 | 5 |

**The aim of none is missed, and no gain on fresh days is proved.** The last row is within chance of the first. With the six rules off, that batch had 5 stuck verdicts against 2, and 16 verdicts in calm against 8, with as many names. They were not measured one by one.
They stand on the written cases only. The code grew by about 500 lines, where it should have shrunk.

On the outside scenario of 31 lasting faults, one run before gave 2 second ids, and one after the first step gave 1. In neither did a merge or a vanishing verdict end a live fault's page. Both closed a delay as `no_fault`.

## Two links of one silent router

An independent check found a fault on one link of a silent router that took the id of another, which had ended 10 s before. Any two steps through one silence had counted as one place when harm came back.
Now they must start or end at the same router, unless the verdict was already named between separate pairs, as a faulty silent router is. That run then gave two ids.
On 60 paired fresh days from seed 7800000, the same 2 had a second id with and without it. That build also kept the date of a finding that is made again, which only put off the second id in `identity.txt`, so I dropped it.

## `since`

I saved the counts behind 126 names of plain faults, and tried estimators on them.

| within 5 s | 48 agents, of 42 | 6 agents, of 84 |
| --- | --- | --- |
| The likeliest step in the flows' past, as before | 37 | 69 |
| The gauge's onset | 39 | 63 |
| The median of a posterior that allows for other causes and an unknown baseline | 38 | 64 |
| That, with the gauge as its prior | 38 | 71 |

None is clearly better, and the posterior was often sure and wrong: a panel's past holds too few probes. So the step stays. A gauge that rang at once overrules a date long before it, a finding never moves `since` past its verdict's opening, and `since` is marked unknown where a slow gauge and the past disagree by over 8 s.
On the last three batches, over all classes, 197 were within 5 s, 23 further off and 9 unknown, against 52, 8 and 2 before. That is no gain, and 95% is missed. The counts of all flows across the place, by second, would be the next thing to try.

## Wrong guesses

- That mending the days at hand would mend fresh ones. The first step mended over half of 24 days, and the next batch was no better. Any change deals the probes again, so some of that was luck.
- That `datedByEarlier` did nothing. Without it a written case failed on 2 seeds of 3, so it is back. `anotherKind` could be made shorter, but an MTU hole beside a lossy link needs it.
- That a wait of 5 s before showing harm beside a named fault costs only time. Trials that take it for an echo end sooner, so 20% of traffic could go with no verdict. Later trials of a place now inherit the first one's start.
- That a host's verdict cannot take in an outage. Its own trial had measured 100% by then, so the sizes were alike. A later onset now parts them.

## How the bugs are done

| bug | way |
| --- | --- |
| A fault on the next link, or an outage beside a lossy one, took the first id | Fixed. Where the loss stays the same, the first verdict ends as merged: no flow shows its link repaired. |
| A delay of twice the size came and went; two named uplinks shared a verdict | Fixed. |
| One delay paged twice where all of some replies crossed it | Fixed for delay, by its size and onset. Loss has no such mark, and is open. |
| Faults on two kinds of packet shared a verdict | Two kinds that are both shown now part. It did not show in 3 runs on Linux routers, which is too few, so its test stays an expected failure. |
| Second ids for routers, silent regions and flaps; a delay's echo; the second link into one address | Open. |
| Harm that begins with a larger fault in transit does not page | Open. Nothing was tried but the rules above. |
| Unplaced faults that begin together share a verdict, whose candidates may miss some | Open. Later ones, on a way out of their own, are now kept apart. |
