# A host that turns lossy as a long fault ends gets no verdict

**This bug is open:** `TestKnownAHostThatTurnsLossyAfterAFaultHasNoVerdict`.

**How it shows.** A link with no name loses 10% for 95 s. As it is repaired, one host behind it starts to lose 10%. The link's verdict clears, and the host has none a minute later.

**Causes**, of which each is enough:

- The gauges keep what the link's trials left: a level under which they do not ring, and a wait between tries that doubles with each failure. On 3 seeds of 4, no trial came to judge the host in that minute.
- The trial that did come took its onset from the gauge, which gave that of the link's fault.
- All of the host's past lies under that fault, so it passes for always lossy.

**Tried.** A host that was always lossy would have lost more than its neighbours while the fault lasted, and this one did not. I made that a reason to call it news.
It changed none of 4 seeds, because of the first two causes. Those need the gauges of a cleared verdict's flows to start afresh, which would change the probes of every run with a repair. That was not tried.
