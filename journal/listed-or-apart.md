# A finding is listed, or gets an id of its own

**Problem.** Eight known issues were about which id a fault gets, and its date. [Two](ties-and-anchors.md) [attempts](an-id-stays-with-its-harm.md) had added rules on addresses and onsets, with no gain on fresh seeds.
I logged the counts behind each date on 179 days from seed 93000, and also each finding that its verdict did not list on 16 plain runs of 48 agents from 93200. The causes are model-labelled.

**Result.** Hidden faults are shown, and fewer dates are wrong. **Second ids have not fallen on fresh seeds,** and for silent routers they rose.

## Findings that nobody saw

In 2 of the 16 runs, faults on sibling branches were placed, and then joined a verdict whose claim overlapped theirs. Seven faults there were in no verdict.
Two claims that overlap are one fault in what they share, or two in what they do not. Only further probes tell, by narrowing them.

| option | result |
| --- | --- |
| List both in one verdict | Vague in 2 of 3 runs of the new script, and in 1 of 4 of the old one. Not committed. |
| **Wait 10 s for it to narrow, then give it an id** | Both scripts hold on 6 seeds. |
| The same, but a claim with no direction waits for good, as a possible echo | It hid a true fault in the script's first seed. It now does so only if the two were not traced the same way. |

In a storm, routers and silences no longer join merely because they began together. That has a unit test, and was not measured.

## Old harm dated as new

In 3 of the 10 days with a second id, harm that had gone on for a minute was dated to the present second, so nothing tied it to its fault.
The pooled loss had tripled as a trial began, most likely at hosts that limit their replies. `later-rise` took that for a second fault, and then looked for a rate that was below the one it had risen from. A rise now dates harm only if the harm is of that size. All three days then had one id.

## `since`

A prompt gauge could overrule the flows' past, and was 5.5 to 16 s late in four cases. A date is now known only if the two lie within 6 s, and never for bursts.
Of 32 dates that were marked unknown, five were 13 to 86 s **early**, from other losses in the flows' past, and a report charges from that date. It is now the later of the two sources, so "or earlier" is true. That moved one date from 15 to 41 s late.
I tried to tell the two cases by the loss in the 24 s before the gauge's onset. It was as high in both.

## Figures

Real agents and all quirks, in pairs that differ only by these changes. The changes were not measured one by one, but for the three days above.

| runs | named in 90 s | no verdict in 30 s | second ids | false | `since` right, wrong, unknown |
| --- | --- | --- | --- | --- | --- |
| 8 fresh plain chains of 48 agents from 93900, 29 faults | 26 to 28 | 3 to 1 | 1 to 1 | 0 to 0 | 16, 0, 4 to 16, 0, 5 |
| 80 fresh days from 93600, 155 faults | 62 to 62 | 59 to 59 | 5 to 5 | 0 to 0 | 33, 1, 4 to 33, 0, 5 |
| 24 fresh silent routers, 6 agents, from 93800 | 15 to 15 | 3 to 3 | **2 to 4** | 1 to 1 | 12, 0, 3 to 13, 0, 2 |
| Plain 93208, which the rule was fitted to, 5 faults | 1 to 4 | | | | |

The cost is a silent router that is named between two pairs of neighbours, where a claim keeps a plain link. I chose that over a fault that nobody sees. The false claim is a wrong network, in 93816.

## How the bugs are done

| bug | way |
| --- | --- |
| A finding joins a verdict that does not list it | Fixed where claims share a link or a silence: `TestEveryStandingFindingIsListed`, and `identity.txt`. One that is the other direction of a listed link, or shares one with a named router, still joins unlisted. |
| A second fault at a silent router takes the first's id | Fixed by the same rule while the first goes on. After it has cleared, an overlapping claim is taken for its return. |
| Two faults into one address share a verdict that lists one | Fixed where their routers are only suspected to be one. Where the map has joined them there is one finding, and that is open. |
| `since` is wrong and not marked | Rarer: 0 of 74 fresh names, against 1 of 73, which proves little. Plain 93213 has one that is 6.6 s late. |
| A neighbour's fault reopens a repaired link | Open, in 5 of 60 runs. In four the verdict then ended as `merged`; it now gets its repair back. Waiting 5 s longer would have spared those, but would show a true relapse as cleared for as long. |
| A report charges under half of a fault | Open. The report now says which starts are unknown. |
| A second fault beside bursts is dated from their echo | Open: its check failed in 1 of 48 runs. |
| Second ids | Open. Of the five fresh days, three are routers that are named or suspected in parts. |

## A neighbour's fault passed for a limit

After other changes had moved the probes, seed 93541 of `TestARepairStandsOnceAFaultNextToItIsPlaced` had no verdict 28 s into a loss of 30%.
The test for a limit had counted the repaired fault's last second: 33% lost at 556 probes a second, and then none as its trial wound down to 153. That is just what a policer shows. Probes that a cleared fault covers are now left out of it.
All six of the test's seeds then pass, as do the scripts of policers and of calm. It was not measured on fresh seeds.
