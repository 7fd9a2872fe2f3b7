# A delay's size never changed

**Found by** an independent check of the verdicts, made by a model.

**How it showed.** A named delay that went from 20 to 100 ms was `cleared`. One that went from 30 to 80 ms went on reading 30.

**Cause.** A trial took its size from the alarm, once. It dropped replies over three times that late as another fault's, and so was left with none that were late.

**Fix.** The size follows the median of the flows that have been slow, once that is 15% off. It does not follow a repair.

**Tests.** The scripts "a delay that gets five times worse", and "a long delay eases" in `TestOnlyProbesEndAVerdict`.

**Cost.** A verdict can be `undetermined` for about 20 s after such a jump.

**What went wrong on the way.** After a fall from 90 to 15 ms, the second before the size followed counted as calm. The fault then passed for bursts, and took 25 s to clear. Those counts are now dropped.
