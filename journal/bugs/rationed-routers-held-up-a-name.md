# Holes at rationed routers held up a name for a minute or more

**Found by** CI. `TestHabitsOnLinux/asker-limits` named its link after 45.8 s, where 30 are allowed.

**How it showed.** The failing seed takes 10 s in virtual time, since Linux hashes otherwise. But 6 of 700 other seeds took over 30 s there, two of them with no name in 60 s. Nine more took 17 to 26 s, and all the rest under 14.

**Causes.** There were three, all from holes that wait for one reply a second. Printing each condition of `orient` at every look told them apart.

| seeds | cause | fix |
| --- | --- | --- |
| 396, 432, 450, 601 | `retracesAll` took the claim's length from the first flow. Holes stretched that flow's part to the last router, so the rule asked for a router past it, and never held. | It takes the claim's own length. |
| 369, 462, 473, 484 | A flow with a hole at the next fork counted as avoiding "an unseen link out of that fork". That rival then left the claim, and came back as a second fault which explained every pair. | Under rations, a hidden router that is outdone explains no pair, as a silent one already did not (`onlyUnasked`). |
| 230, 578 | The trial used up its moves, and ended on a dozen flows that shared a hole. The right suspect had been tried, and so was barred. | Under rations it goes back to a suspect whose other flows suffer twice as plainly (`goBack`). |

**Result.** 0 of 500 seeds take over 19 s, and each has one right claim. The median is 6.5 s, before and after.

**Test.** `TestRationedRoutersDoNotHoldUpAName`. All six of its seeds fail without the fixes.

**Cost.** None was seen. The last two fixes apply only under rations. They would hold elsewhere too, but were not measured there.

**Tried, and taken out.** Letting such a flow count as one that may cross the fork did as well here. But it kept that rival in the claim, and before three limited routers the claim was then too wide to name.

**Not shown:** which of the three struck in CI. That run kept no solver log.
