# A fault that eased was cleared

**Found by** an independent check of the verdicts, made by a model.

**How it showed.** 50% loss that fell to 5% was `cleared` for some seconds. So was a delay of 90 ms that fell to 15.

**Cause.** A repair was weighed only against the fault's own size. Beside 50%, 5% is nearer to none.

**Fix.** Once that test passes, `lesser` weighs the same probes, flow by flow, for a fault of 1.5% or more over what the flows lost before the onset.
A delay must be within 4 ms, or a tenth of its size. The flows are probed harder meanwhile, and the name stands while a lesser fault is tried anew.

**Wrong guess.** Summing over all flows cleared a fault that had eased on 2 flows of 64. For an uneven fault only the flows that suffered are weighed.

**Limit.** What is left of a fault passes for background below about 0.5%. In a recording, 25 s as good as before is enough.

**Test.** `TestOnlyProbesEndAVerdict`: heavy loss eases, and a long delay eases.

**Cost.** Heavy loss takes a few seconds longer to clear, since a few probes no longer do.
