# Loss that eased under a hush was cleared

**Found by** the pooled tests, on the first build with [the hush](../the-hush.md).

**How it showed.** 50% loss on some flows eased to 5% and passed to others, just as its hush began. The verdict was cleared 20 s after the lift, with 35 s of the fault to go.

**Cause.** Such loss is at the edge of what witnesses show: 7273763c ends this day too soon on 2 throws of 12. A hush also cuts the probes of the flows that it tests, and its time counted toward the calm. How much of this case is that, and how much is the dice, is not known.

**A wrong guess.** The hush had measured 1.8% left, so the first fix held a verdict open whenever over 1% was left. Nearly all of that was the tail of the heavy loss, in the first 4 s. It also held plain repairs for over a minute, on 7 throws of 9.

**Fix.** If a loss took half of its flows or fewer, no calm ends its verdict for 48 s after a hush that kept it down.

**Test.** `TestLightOrClumpedLossIsNoRepair/20325`. It ended too soon on 5 throws of 16 before. It now does on the same 2 of 12 as at 7273763c, which is the [known](../../docs/known-issues.md#light-bursty-and-flapping-faults) early end of light loss that passes to other flows.

**Cost.** A fault on some flows that is repaired under a hush can take about 80 s to clear.
