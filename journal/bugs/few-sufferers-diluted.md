# Heavy loss on a few flows was cleared as it eased

**Found by** day 20325 of `TestLightOrClumpedLossIsNoRepair`, after a change to the agent moved its probes.

**How it showed.** 5 of 25 witnesses lost 50%. Then two lost 5%, and the verdict was cleared 17 s later.

**Cause.** The calm was proved on the sum of all witnesses, where that is 0.3%.

**Fix.** After loss that spared some flows, those that suffered must rule out 3% by themselves, or be watched for 25 s. And none of them may stand out through the calm without an excuse.
Nor may one that was well under the harm, since the loss may have passed to it. The first rule alone put the clear off by 46 s, and the first two by 67 s.
The third did nothing for light loss that passes on within the first hold-down: 3 of 60 seeds of that unit test clear, with it or without.

**Cost.** Such a repair can take 25 s to clear where its sufferers are few.

**Left.** A flow that is its host's only witness passes for a lossy host.

**Tried, and left out** for want of time to measure them. Each mended one day that showed its bug only with a rule that was later taken back.

- On day 20061 two of three witnesses went on losing 5%, were excused as lossy hosts, and the third cleared the verdict. It held once excuses had to leave three, and each of so few was asked by itself.
- On day 1090033 of `lab days` a late trial took bursts for a limit, which closed their verdict as `no_fault`. It held once no limit could close new loss that had paused and come back.
