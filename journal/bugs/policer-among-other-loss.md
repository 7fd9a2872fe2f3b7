# A policer was named on the strength of other loss

**Found by** sweeps with no noise. Two claims that looked like a way back fooling siblings turned out to have a policer in them.

**How it showed**, with `lab sweep --noiseless`:

| case | cause | fix |
| --- | --- | --- |
| `--family internet --seed 9134 --only link:l348:r131` | Loss swung between 8% and 50%. That counted against a fault only up to a cap, while a sure onset earned more with every spell. | An onset earns nothing while heavy loss plainly wavers. |
| `--family chain --seed 43018 --only link:l63:r38` | The trial filled a policer for a moment, which showed the place and its direction. The same flows' replies lost 3% all along, which passed the dose test. | Before the dose test passes, the probes of a past time that lost over twice as much are dropped. Every test must then pass without them. |
| `--family chain --seed 43020 --only link:l50:r27` | Some flows lost half of their probes to a policer, and decided their pairs for a fault of 3%. The proof already left such pairs out, but the test counted them. | One rule leaves them out of both. |

**Tests.** `TestTheLossOfAPastSurgeIsForgotten`, `TestAFlowThatLosesFarMoreThanTheFaultShowsNoDirection`, and a replay of each case in `TestHealthyPlacesBesideAFault`.
The three changes were made together, so a replay may owe its pass to another of them. The first has no test but its replay.
Twelve written networks with a policer beside a fault showed no false claim before the fix, in 92 runs.

**Cost.** None that showed: 367 of the same 930 faults were named before and after, 169 of them in 15 s. A fault that eases before it is named starts its tests again.
The rate of 1 named policer in 250 was not measured again.

**Wrong guess.** With 50 trials on one bad way back, one seemed bound to be lucky. Printing each spell's loss showed the surge.
