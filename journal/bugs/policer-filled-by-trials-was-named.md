# A policer that trials had filled was named

**Found by** `lab days` (model-run): seed 5000035, which was a known issue with no cause, and fresh seed 9400012. Each names a healthy place long after the day's repair.

**How it showed.** The place polices probes. A needless trial raised its load to three times the steady one, and the bucket ran dry.

| day | lost/sent@load in each half second | why the dose test passed |
| --- | --- | --- |
| 5000035 | 4/77@157, 52/76@214, 0/24@122, 0/43@146, 1/81@224, 42/68@282 | The model of a limit has no bucket. The clean slot at 224 refuted it, and bursts fitted. |
| 9400012 | Clean for the trial's first 1.5 s, then 9% | That is a fault's step. It was named 1.5 s later, before the first lull. |

**Fix** (`surge.go`). Bursts that began under trials show no fault until one begins at a load that the place has borne for 2 s, or is an outage.
Loss that begins after a trial's first probes were well needs one whole lull.

**Tests.** `surge_test.go`, `TestAPolicerThatTrialsFillIsNotNamed`.

**Cost.** A fault that begins while a trial is already on its link is named up to 6 s later.

**Not tried.** A bucket in the model of a limit would cover both, but it would change the odds of every trial.

**A first try** made bursts wait for a lull too. A trial often opens between two, so that held back most, and a pinned day of bursts lost its name.

## In a cold fleet

**Found by** `lab sweep --warm 30 --networks 60 --sample 3 --seed 9420000 --quirks policers=0.25` (model-run). One network of the 60, scatter 9420044, named a policer at 25 s.

**Cause.** It lost about 29% at any seen load from 160 to 630 a second. One site's traces kept it full, and stopped at 27 s. Our reading is that its agents sent all that they could, so a lull only made room for more traces.

**Fix** (`awaitsTraces`). Heavy loss that was never absent, and has grown since the flows' first probes, is no fault until those flows are 35 s old. The trial then saw the loss end, and took it for a limit.

**Test.** `TestAPolicerThatAColdFleetKeepsFullIsNotNamed`.

**Cost.** A heavy fault that begins within the first seconds of its flows can wait until then. That sweep does not count `undetermined` verdicts at policers, which 6 calm runs of 70 once had.

## What it cost

`lab bench --loop --class plain --size tiny --runs 60 --seed 9450000`, before and after. The second build also has the other mends to names and to verdicts' lives of the same day, so no figure is one fix's alone.

| | faults | named in 90 s | median | false | contradicted | false all-clears |
| --- | --- | --- | --- | --- | --- | --- |
| before | 235 | 63.0% | 33.2 s | 0 | 1 | 1 |
| after | 235 | 63.0% | 32.8 s | 0 | 2 | 2 |

The contradictions and all-clears were not traced. Of about 100 fresh days from 9400000, two named a healthy place, and both guided these mends. After them none of 150 from 9430000 did, which is too few to prove a lower rate.
