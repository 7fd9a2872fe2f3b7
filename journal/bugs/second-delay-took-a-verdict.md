# A second delay took over a lasting one's verdict

**Found by** a tester (model-run).

**How it showed.** With 30 ms on each of two links in series, the first verdict was merged into the second, which was charged with 60 ms: 5 runs of 5.

**Cause.** The first verdict's size followed its flows to 60 ms at once. When the claim moved, the new place therefore seemed to explain all of it.

**Fix.** The place that an id stands for keeps its size until a larger one has stood there for a minute. A larger delay elsewhere on its flows is another fault, and is shown less the first.

**Test.** `TestASecondDelayLeavesTheFirstItsVerdict`.

**Cost.** None seen. **Left.** The first verdict reads `covered`, with the whole 60 ms, and the second is dated late. A second delay *after* a named one is still added to it, with no verdict of its own.
