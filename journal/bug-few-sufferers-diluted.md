# Heavy loss on a few flows was cleared as it eased

**Found by** day 20325 of `TestLightOrClumpedLossIsNoRepair`, after a change to the agent moved its probes.

**How it showed.** 5 of 25 witnesses lost 50%. Then two lost 5%, and the verdict was cleared 17 s later.

**Cause.** The calm was proved on the sum of all witnesses, where that is 0.3%.

**Fix.** After loss that spared some flows, those that suffered must rule out 3% by themselves, or be watched for 25 s. And none of them may stand out through the calm without an excuse.
The first rule alone put the clear off by 46 s.

**Cost.** Such a repair can take 25 s to clear where its sufferers are few.

**Left.** A flow that is its host's only witness passes for a lossy host.
