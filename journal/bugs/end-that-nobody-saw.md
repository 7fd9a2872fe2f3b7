# A fault repaired during an outage was given the outage's start as its end

**Found by** an independent check of the pages, made by a model.

**Cause.** With no change in its counts to go by, a verdict ended when its harm was last measured.

**Fix.** If the place was out of sight between the last bad probes and the first good ones, the verdict has `end_unseen` and no `ended`. Pages and tickets then give no end.
A spell's `to` is then when the verdict cleared. A later spell's `since` is never before the last one's end.

**Test.** `TestOnlyProbesEndAVerdict`: it is repaired while the cluster is down.

**Cost.** A cleared verdict may lack `ended`.
