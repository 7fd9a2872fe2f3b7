# The model of flows traced slow links as quick

**Found by** the script "a delay that passes clears it", which failed on 4 seeds of 12.

**Cause.** The model's traces left out a slow link's delay, though its probes had it. So a flow that was made during a delay took it for normal, and the finding seemed to spare some flows. With packets the script passed on all 6 seeds that we tried.

**Fix.** The model's traces now hold the delay. The solver is unchanged.

**Wrong guess.** That the solver trusted round trips which a flow had borrowed from others. Refusing those left 3 seeds failing.
