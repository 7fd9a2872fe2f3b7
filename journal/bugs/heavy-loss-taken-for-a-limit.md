# One unlucky swing took heavy loss for a limit

**Found by** `TestOnlyProbesEndAVerdict/heavy_loss_eases`, once changes to naming had altered which flows a trial probes.

**How it showed.** A link that had been well lost half of its probes from second 20. It had no verdict until second 62.

**Cause.** While a network is still being mapped, the dose test gave up after four swings if it leaned 2 nats to a limit. Chance gives that much, and a limit gets no verdict.

**Fix.** At a place that was well, giving up so early takes 3.5 nats. The end after nine swings is unchanged.

**Cost.** A trial may load an undecided policer for up to 10 s longer. Two written networks with policers gave no false claim on 15 seeds each, before or after. That is too few to show a change in the rate of 1 in 250.
