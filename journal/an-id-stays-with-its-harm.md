# An id stays with its harm

**Problem.** One fault had a second id in 12 of 99 plain faults, and on 7 of 120 generated days. Two faults could share one. `since` was over 5 s off, and not marked, for 15 of 165 names.

**Result.** Several plain mistakes are gone, and `since` is wrong less often. **The rate of second ids on fresh seeds has not measurably fallen.** The code of identity grew by about 130 lines.

## Causes

I read the log of each new id in those 19 cases. The labels are model-labelled.

| cause | cases |
| --- | --- |
| A finding took the id of another fault's unplaced harm, because they began together. That harm then needed a new one. | 7 |
| One link, router or silent region showed under addresses that were not joined. | 5 |
| An echo got a verdict. | 3 |
| A claim moved between faults on the same flows, or a trial to another side of a named fault. | 3 |
| The scorer tied a sick target's verdict to the fault after an outage. | 1 |

One router of the second row had 260 ids. One test split a finding off, another merged it back, and that went on at every cut. The same loop showed at Kestrel size, where it also hid a second fault.

## What changed

| change | what it gained |
| --- | --- |
| A merge is final, and takes all the verdict's findings. It is made only if the heir will list the finding's links. | In a property test, four standing findings got 29 ids in 30 cuts. None of 2,000 draws loops now. |
| One test, `liesAt`, says whether a place explains a harm, whichever came first. A finding takes no id from harm that it does not explain (`own-harm`). | Of six replayed runs with the first cause, four had no second id left. |
| Beside a named fault, new harm is listed after 3 s (`probation`). | Nothing that was measured alone. Three of the ids above were merged within a second. |
| Bursts explain harm that spares some flows (`echo-of-bursts`), and loss that doubles beside a named fault is dated from then (`later-rise`). | With both, a second fault beside bursts had no verdict of its own date on 1 of 16 seeds, against 9. |
| A fault on one kind of packet explains no harm on another. | Two kinds into one address: 5 of 16 seeds lacked the second name. All 16 now name or suspect both links, which asks less. |
| A finding holds no other verdict's witnesses, and witnesses count for more than joined addresses. | Two links into one address: 4 of 40 seeds merged the second, and none of 60 does. Those include the 40. |
| A wide claim waits up to 5 s before it reopens a cleared name, unless it is an outage or a flap. | A fault next to a repaired link reopened it on 2 of 28 seeds, against 13 of 24. A true relapse can be shown 5 s later. |
| Steps through one silent router with no end in common are two places, when harm comes back. | One written case. |

## Fresh seeds

Other parts of the solver changed between batches, so only the two rows of 144 faults are paired. They lack the last small changes, which were fitted to their failures.

| batch | second ids | named | `since` right, wrong, unknown | `ended` right, wrong, unknown |
| --- | --- | --- | --- | --- |
| Before: 99 plain faults, from seed 8100000 | 12 | 86 | 77, 5, 8 | 85, 0, 0 |
| After: 144, from 8500000 | 15 | 113 | 99, 2, 11 | 99, 0, 0 |
| The same, with the four switches above off | 12 | 113 | 101, 2, 9 | 104, 1, 0 |
| Before: 120 days, from 8200000 | 7 | | 60, 10, 5 | 63, 4, 6 |
| After: 137 days, from 8400000 and 8600000 | 7 | | 61, 4, 9 | 56, 3, 12 |
| After: 24 lossy routers, from 8300000 | 4 | 21 | 19, 1, 1 | 21, 0, 0 |

**The four rules with switches have not earned their place on fresh seeds.** Six of the 36 paired runs differ, two for the better. One run, in which three faults passed for a router, makes up the whole difference, and has the batch's one false claim.
`probation` saved no written case either, so I deleted it; 6c793a1e has it. Each of the other three has a test that fails without it, though `echo-of-bursts` mattered on only 1 of about 30 new seeds.

Most of what is left is one link or router that is named twice under other addresses, often beside a silent router. Each claim is true. No rule on addresses and onsets that I tried tells that from two faults side by side.
A probe could: once a link into silence is named, try the other flows out of its router.

## Rules that went

I logged each time that a rule decided something, on 80 fresh days, and ran the nearest written cases without it.

| rule | days on which it decided | |
| --- | --- | --- |
| A suspected host's verdict widens to a harm | 0 | deleted |
| A delay beside a detour is one | 0 | deleted |
| A relapse that walks off is undone | 0 | deleted |
| A trial's harm has moved on | 1 | deleted; that day scored the same without it |
| Harms with the same suspects join | 8 | deleted; the ids on those days were no worse |
| A finding joins the verdict that suspects it | 10 | kept |
| A host inside wider harm waits | 1 | kept |
| Later harm on another way out is apart; a later finding leaves its trial's verdict; unexplained harm splits off | 2, 2, 1 | kept, and not measured alone |

## `since`

These are estimates at the moment of naming, within 5 s of the truth.

| estimate | of 91 plain faults | of 61 on days |
| --- | --- | --- |
| The step in the flows' past | 78 | 51 |
| The gauge's onset | 83 | 49 |
| A step in a ring of each gauge's bad probes, by 2 s for two minutes | 82 | 49 |
| The median of the three | 86 | 52 |

The ring takes over 256 bytes a gauge, and its background moves with the rate of probes and with sick hosts. I left it out.
The first two err in different ways, so `since` is now known only where one bears out the other. For plain faults 88% are within 5 s and 10% are marked, so **the goal of 95% is missed**.

## Wrong guesses

- That witnesses alone could give identity. I did not build that. Two findings of one fault have no flows in common, since the first takes its flows out of every later trial.
- That a rule which never decides on 80 small days is idle. I deleted the one that knows a link by its near router. The next batch of 48 agents needed it, and it is back.
- That findings which leave one router into silence at about one time are one fault. That hid the second of two real ones in a written case.
- That the first cause was the commonest. On the next batch, its rule made no difference that shows.

## How the bugs are done

| bug | way |
| --- | --- |
| A new id at every cut; two kinds under one verdict | Fixed. |
| A second fault is dated from the echo of bursts | Rarer, but open: 1 of about 30 new seeds. I had first taken it for fixed. An echo's own verdict could also take in the second fault, so an unplaced verdict that began with named bursts now has `since_unknown`. That echo still has its id. |
| The second of two links into one address was merged, or took the first id | Fixed on the written network. Wrongly joined routers can still make two faults share a verdict. In 6 of 60 runs one lacks its name. |
| A second fault beside bursts has no verdict in 40 s | Open, on 7 of 24 later seeds. In the four that I read, the dose test took it for a limit. |
| A named delay's echo got a verdict | No longer reproducible: 0 of 60 seeds before these changes, and 0 of 100 after. I do not know what ended it. |
| Second ids; a router that pages for each link; a link and its echo that both page; a reopened neighbour | Open. |
