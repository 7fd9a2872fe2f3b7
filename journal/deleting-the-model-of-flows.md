# Deleting the model of flows

## Problem

`lab/flows` played the shards' side of the seam with no packets: some 2,600 lines that had to learn every new order and report. Pinned flows, probe sizes and the new life cycle were all about to change that seam.
It was also kinder than packets: a warm map from second 0, no wrongly inferred hops, no late agents. 86 of the 117 scripts ran on it.

## Does it find what packets cannot?

One sweep of 1,000 single faults on 40 tiny networks (seed 771000), and then each wrong case again on packets, after up to six lengths of calm:

| | cases with false blame | of them, also wrong on packets |
| --- | --- | --- |
| the model, with expected counts | 4 | 2 |
| the model, with noise | 2, one of them among those 4 | 1 |

So of five cases, packets showed two, one of them in only one try of six. Whether the other three are rare bugs or the model's own was not found out. Packets did not show them in 18 tries.
The 23 sweep cases that were kept as tests all pass on packets. Six more were listed as known bugs, and none of those shows on packets.
A full sweep on packets was started for comparison, and given up after 75 cases on a machine under a load of 200.

## What packets found that the model had hidden

Four scripts changed their outcome:

| script | on packets |
| --- | --- |
| The only link to an area | Its reason turns to "may be a limit", and there is none. It is now an expected failure. |
| A hidden parallel link; a fault that takes over on the same flows | The claim is right, but also lists a link that the raw evidence clears. The model had no raw evidence to recount. Only that check is expected to fail. |
| Two faults on the branches of one router | The false name does not show on its seed. On 60 seeds none was false and 3 were vague. |

## Cost

The scripts take about 245 CPU-seconds on packets and took about 110, both on a crowded machine. `go test ./...` has 720 in all, so it runs two scripts of each file, and the tag `long` runs the rest.
Marking heavy scripts one by one was the other option. Most cost between 1 and 3 s, so there was no short list to mark.

What is lost is the noiseless run, in which a wrong claim was surely an error of logic, and quick runs of the solver at Kestrel size. A benchmark of alias resolution drew its map from the model, and went too.

The ceiling still needs a fleet's flows without running one. It keeps that part of the model, with the same dice, and no longer imports the seam.
