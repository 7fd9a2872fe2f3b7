# A full policer was named once its worst flows were set aside

**Found by** `lab bench --loop --class plain --runs 1 --family internet --seed 7005`.

**How it showed.** A segment with a policed link was named before any fault began.

**Cause.** Some flows across the suspect lost half of their probes, and were set aside as a second fault. The other 22 lost 7%.
Their loss seemed to begin under a load that the link had carried, which gave 7 of the dose test's 8.6 nats. But an onset shows a fault only if no unseen load fills the place, and the heavy loss was a sign of one.

**Fix.** An onset earns nothing while flows that lose over 8% in the network are set aside. The swing must then show the fault. A sick host's flows do not count.

**Test.** `TestAnOnsetShowsNoFaultBesideHeavyLossThatWasSetAside`, on written counts. With only this change, the traced look has 2.1 nats of the 7.3 that it needs, and the run names no policer in its first 100 s.
Four written networks with a policer beside heavy loss showed no false claim before the fix, on 8 seeds each.

**Cost.** A light fault beside a heavy one may wait for more swings. That was not measured.

**Left.** An earlier build named the same link at another time, also with flows set aside. How much of that look's evidence was its onset's is not known.
