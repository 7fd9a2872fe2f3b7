# Loss that eased under a hush was cleared

**Found by** the pooled tests, on the first build with [the hush](../the-hush.md).

**How it showed.** 50% loss eased to 5% on half of the flows, just as its hush began. The verdict was cleared 20 s after the lift, with 35 s of the fault to go.

**Cause.** The hush measured 1.8% left, which passed its goal of 3%. It had also cut the probes that would have shown that remainder flow by flow, so the calm looked proved.

**Fix.** If over 1% is left under a hush, no calm ends the verdict for 48 s after the lift.

**Test.** `TestLightOrClumpedLossIsNoRepair/20325`. That day ended too soon on 5 throws of 16 before, and on 3 after. At 7273763c it did on 2 of 12, with two of the same dice.
Those are the [known](../../docs/known-issues.md#light-bursty-and-flapping-faults) early end of light loss that passes to other flows.

**Cost.** A fault that is repaired under a hush, on flows that still lose over 1% for another reason, can clear up to 38 s later.
