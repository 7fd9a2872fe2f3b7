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
