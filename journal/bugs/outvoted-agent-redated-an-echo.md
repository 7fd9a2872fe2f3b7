# An echo paged once its spared flows were outvoted

**Found by** CI, in `TestTheRepliesThatCrossAnUplinkDoNotPage`. It showed on 1 seed of 24.

**How it showed.** A site's uplink lost 20% both ways and was named. That site's replies paged as a second fault 36 s later.

**Cause.** An echo that comes to spare no flow is dated anew, since a fault may have begun on top of it. Here the spared flows were another site's, and still well. The trial had stopped counting them, by all signs because it outvoted their agent.

**Fix** (`solve/spread.go`). A fault keeps the flows that its echo spared. The date stays if they are plainly still well, and the loss is within 15% of the fault's.

**Wrong guesses.** That those flows had left the panel. Then, that any one of them that suffers shows a new fault: two had been spared by chance, for 16 and 18 probes. They are weighed together.

**Cost.** None seen. The flows' ids are saved with the solver.
