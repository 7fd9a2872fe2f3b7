# An MTU hole was charged with another network's loss

**Found by** a tester (a model) of a fix that had not been released.

**How it showed.** Other networks lost 20% throughout. A network with an MTU hole was charged with every probe that was lost across its link.

**Cause.** The check that a baseline leaves room for an incident's measured loss took the loss of large probes for that of all.

**Fix.** That check is not made for harm to one kind of packet.

**Test.** `TestAnMTUHoleIsNotChargedWithAnothersLoss`.

**Cost.** Such harm is still undercharged if a fault of like size has just ended.
