# The solver grew for as long as it ran

**Found by** a model's run at Kestrel load: in 21 minutes the solver's hosts went from 630 to 1,270 MB, and the watermark aged from 0.3 to 1.9 s. The cause is found, and most of the growth is gone. It is not shown to be flat for an hour at that size.

**Method.** Real agents and the engine in virtual time, with a plain fault every 10 s that lasts 60 s. Each minute: a heap profile, a CPU profile, and the length of every slice and map in the solver.

**Wrong guess.** That faults leave something behind. With 48 agents and 360 faults, the solver held 48, 65, 66 and 70 MB at minutes 10, 20, 40 and 60, before any change. That network is too small to show it.

**Cause.** With 240 agents there were over 100 trials for 6 faults. Most had settled on a host that was always lossy. That finding is quiet, and its trial lasts for good, so that the host's loss raises no new alarm.
Such hosts are found at about 9 a minute. Each trial kept all the flows that it had ever drawn, about 240, with their paths and counts, and looked at them every second, though it probes only 24.

**Fix** (`solve/slim.go`). A minute after such a finding, the trial keeps the flows that it probes, and 24 more to the same host.

| minute | trials settled at an end | their members | solver's heap, MB | solver's CPU, s a minute |
| --- | --- | --- | --- | --- |
| 2 | 42, 36 | 9,194, 4,838 | 137, 118 | 24, 26 |
| 4 | 60, 64 | 14,175, 6,781 | 193, 145 | |
| 8 | 93, 90 | 23,329, 5,066 | | 49, 30 |
| 9 | 99, 92 | 24,918, 4,284 | 323, 150 | |
| 13 | -, 112 | -, 6,322 | | -, 32 |
| 14 | -, 118 | -, 5,915 | -, 179 | |

Each cell is before, after. These are single runs on a busy machine, and the two builds also differ by a quarter of an hour of other changes. The solver's CPU stands in for the watermark's age, which virtual time does not have.

**Left.** The number of such trials still rises until every lossy host has one, and the shards go on following the flows that were dropped. That is bounded by the network and not by time, but the bound is thousands at Kestrel size.
The right end is no trial at all: a host's usual loss belongs in its baseline, where detection already looks. That changes what the solver decides, and was not tried.

**Rejected, on paper.** Freeing the paths between looks saves memory and costs time. A cap on these trials would make the evicted hosts alarm again.

## A whole hour, with 48 agents

One run in virtual time, on e0e864a9: `lab gen --seed 88001 --faults 200 --gap 17 --hold 60`. The heap is the live heap of the whole process, agents and emulator included.

| minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| heap, MiB | 163 | 172 | 189 | 201 | 202 | 204 | 208 |
| the engine's snapshot, MiB | 9.7 | 11.6 | 10.7 | 11.2 | 11.7 | 11.1 | 11.6 |

From minute 25 on, the heap stayed between 201 and 209 MiB. This says nothing of the ledger's memory, or of a fleet sixty times as large.

## An import at its limit passed 2 GiB again

Each flow has gained a journal and a sum for its series. The limit of 1,250,000 imported flows lies just past a power of two, so every table had also just doubled.
Tables now grow by a quarter from 524,288 entries on. Peaks in MiB, for a sweep of 4,000,000 hosts, with three runs of each side by side:

| a0bae613 | before | after |
| --- | --- | --- |
| 1,547, 1,576, 1,655 | 1,753, 1,960, 2,018, and over 2,048 in an earlier run | 1,810, 1,842, 1,878 |

That leaves less slack than the release had. The map of recorded flows takes another 134 MB, where an index like that of tuples would take 32.

A later check found that slack gone: in two runs of two the node passed 2 GiB, and again as it restarted. e407942f peaked at 1,925 to 2,175 MiB too.
Recorded flows now use that index, which takes each from 213 to 133 bytes of heap (`TestARecordedFlowTakesLittleHeap`). Side by side on busy cores:

| with the map | with the index |
| --- | --- |
| 1,952, 2,029, 2,181 | 1,769, 1,897, 1,984 |

The slack is still thin. The flows' journals are next, at 176 MB.
