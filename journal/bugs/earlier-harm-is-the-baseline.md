# A network's series showed no loss for a fault that followed a heavier one

- **Found by** a tester (a model), on real processes: `lost` was 0 where the link lost 590 probes.
- **Cause.** The baseline was the 12 steps before the spell, whatever they held.
- **Fix.** It leaves out the network's ended incidents, and steps that lost plainly more than the calmest. It does not apply to a step that loses plainly less.
- **Test:** `TestEarlierHarmIsNoBaseline`.
- **Cost.** With no calm step, usual loss is charged too, up to 1.5 times the incident's size. Another network's fault of like size that fills all 12 steps still hides the loss.
