# A quarter of faults get no name, and some no verdict

This bug is open.

**Found by** `lab bench --loop --class plain`, whose faults drop 3% for 90 s.

**How it showed.** At 14f837d, 375 of 499 faults were named in 90 s, and 73 had no verdict of any kind in 30 s. After the fixes, on other seeds, it was 74% of 361, and 55. So neither share has moved.

| what is missed | what is known |
| --- | --- |
| A link with no siblings, and no agent behind it | [No probe tells it from an unseen way back](named-on-hop-counts.md). It is `undetermined`, and still pages. |
| A fault in a tunnel, or among parallel links that share an address | Traces do not show the link. A guess [named healthy ones](parallel-link-named.md). |
| Loss on an eighth of a link's flows, or behind a per-packet balancer | Not fixed. Each has a script marked `unsolved`. |
| A delay that is there from the first probe | It has nothing to be late against. |
| Heavy loss that passes for a limit on probes | [One cause is fixed](heavy-loss-taken-for-a-limit.md), and [another is open](heavy-loss-passes-for-a-limit.md). |
| A fault beside another finding | [Several causes are fixed](one-fault-hides-another.md). |

**What was tried.** No change aimed at the share itself. The fixes to false names [gave some names up](../what-the-fixes-cost.md).

**Expected to fail.** The `unsolved` scripts of `TestScripts`, and the floors of `TestClosedLoop`, `TestEvenRecordings`, `TestTinyRecordings` and `TestTrialsOnRealisticNetworks`.
